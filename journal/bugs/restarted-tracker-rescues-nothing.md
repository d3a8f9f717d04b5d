# A second tracker that had been restarted never ordered the repair that the first neglected

**Fixed.**

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** After 130 s the donor with room had 4 of 26 slices.

**Cause.** It ordered only slices that it had once seen with three copies.

**Fix.** It also orders the scarcest slices that volunteers hold, unless they are a model's that chats are spreading from a live seed.

**Test.** `TestARestartedTrackerThatIsNotFollowedOrdersRepairs`.
