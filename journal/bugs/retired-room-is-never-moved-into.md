# A repair waited although a copy could have been moved into a retired model's room to make way for it

**Fixed.**

**Found by** a review.

**How it showed.** In a test of the planner, the only room was on the two donors that had the slice already, and it stayed at two copies. A donor with too small a disk was told to evict for it instead.

**Cause.** A search that spared retired models found no room, and recorded that for the whole round, so the search that may displace one was skipped. The rule for a third copy in one network did not look at a donor's size.

**Fix.** Only a search that may displace is recorded, and that rule passes over a disk that could never hold the slice.

**Test.** `TestACopyIsMovedIntoARetiredModelsRoomToMakeWayForARepair`.
