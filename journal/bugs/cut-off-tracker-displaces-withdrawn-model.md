# A second tracker that had lost sight of some donors had a withdrawn model's last copies deleted

**Fixed.**

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** It ordered repairs that nothing needed, and those displaced 45 of the withdrawn model's 50 slices.

**Cause.** [Repairs from a tracker that is not followed](first-tracker-blocks-repair.md) could use the same room as the leader's.

**Fix.** Such a tracker orders them only into room that is really free, and the donor checks that too.

**Cost.** If all the room holds a withdrawn model, only the leader can repair.

**Test.** `TestARestartedTrackerThatIsNotFollowedOrdersRepairsButDisplacesNothing` and `TestADonorTakesOnlyRepairsFromATrackerThatItDoesNotFollow`.
