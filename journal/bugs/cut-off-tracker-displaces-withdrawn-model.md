# A second tracker that had lost sight of some donors had a withdrawn model's last copies deleted

**Fixed.**

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** It ordered repairs that nothing needed, and those displaced 45 of the withdrawn model's 50 slices.

**Cause.** [Repairs from a tracker that is not followed](first-tracker-blocks-repair.md) could use the same room as the leader's.

**Fix.** At first such a tracker could use only room that was really free. [It now may use the rest](idle-leader-keeps-retired-room.md), but the donor first checks that the slice lacks a copy, and keeps a retired model's last copies in any case.

**Test.** `TestALyingLeaderDisplacesNoWithdrawnModel` and `TestADonorTakesOnlyRepairsFromATrackerThatItDoesNotFollow`.
