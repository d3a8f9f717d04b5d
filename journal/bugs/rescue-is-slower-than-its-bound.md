# Behind a first tracker that ordered nothing, a donor was given only 6 to 12 repairs a second

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** 80 s after a death, 1,749 of 2,020 small slices still had two copies. Under an honest first tracker the repair took 11 s.

**Cause.** A tracker that was not followed gave orders once a second, and heard of their end a second late, so its measure of the donor's pace never grew. Where nobody is trusted, a donor also [checked at most 16 a second](second-tracker-fills-disks-and-stops-repair.md).

**Fix.** Once such a tracker has stepped in, it plans in every round, and the donor reports to it as promptly as to its leader. The donor asks its leader about all the waiting orders at once. Only a slice for which the leader names three holders is still checked by itself. The same repair now ends 32 s after the death.

**Test.** `TestATrackerThatIsNotFollowedRepairsAsFastAsDonorsFinish`, and the script of this name.
