# Behind a first tracker that orders nothing, a donor is given only 6 to 12 repairs a second

**Open.**

**Found by** an outside test of the fixes to copies.

**How it showed.** 80 s after a death, 1,749 of 2,020 small slices still had two copies. Under an honest first tracker the repair took 11 s.

**Cause.** A tracker that is not followed gives orders once a second, and few at a time. Where nobody is trusted, a donor also [checks at most 16 a second](second-tracker-fills-disks-and-stops-repair.md). With slices of several megabytes, home links are slower than either.

**Fix.** None has been tried yet. The tracker could plan at every tick once it has stepped in.

**Meanwhile.** Stop the first tracker, or remove it from the list.

**Test.** `TestATrackerThatIsNotFollowedRepairsAsFastAsDonorsFinish`, which is expected to fail.
