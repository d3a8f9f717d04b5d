# On nearly full disks, fourth copies on a donor that could be dialled took the room that a repair needed

**Fixed.**

**Found by** an outside test of the last fixes to copies.

**How it showed.** A newcomer took 27 fourth copies, a donor died, and up to 14 of 102 slices stayed at two.

**Cause.** A slice got its first dialable copy even from the swarm's last room, and where nobody is trusted nothing frees that again.

**Fix.** That exception is undone, so no spare copy is made on nearly full disks.

**Cost.** [A slice may have no dialable copy there](tight-swarm-gets-no-dialable-copy.md).

**Test.** `TestOnNearlyFullDisksDialableCopiesLeaveRoomForARepair`.
