# Behind a first tracker that orders nothing, repair on full disks waits for room

**Open.**

**Found by** an outside reading of the code.

**How it showed.** In a test of the planner, one model stayed at two copies beside another with five, although the operator trusted every donor.

**Cause.** [A tracker that donors do not follow](first-tracker-blocks-repair.md) orders repairs only into free room, which on full disks is the last 5%. Donors take evictions from their leader alone.

**Fix.** Any tracker could be allowed to order evictions, and the witnesses would still keep three copies. That has not been done, since any one listed tracker, lying or only cut off from some donors, could then take every slice down to three. A repair that waits loses nothing, and `status` shows it.

**Meanwhile.** Stop the first tracker, or remove it from the list. The donors then follow the next, which makes room.

**Test.** `TestATrackerThatIsNotFollowedMakesRoomForARepair`, which is expected to fail.
