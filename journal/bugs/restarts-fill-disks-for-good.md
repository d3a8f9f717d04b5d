# Where nobody was enrolled, restarting the donors filled their disks with fourth copies, and the next death was never repaired

**Fixed.**

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** After eight restarts the disks were 99.6% full. A donor died, and 17 slices stayed at two copies beside 101 with four.

**Cause.** The first fix for [strangers](1.8-strangers-have-copies-evicted.md) evicted nothing at all, but a repair becomes surplus when the donor that it replaced comes back.

**Fix.** The tracker remembers the order in which donors came by each slice. When a promised copy finds no room, it has a surplus copy deleted from a disk that is over half full, if three donors that had the slice earlier are its witnesses. A stranger can undo only a copy that was made after its claim, and [never the first two](returning-strangers-delete-real-copies.md). The tracker [saves that order](forgotten-repairs-fill-disks.md).

**Cost.** Up to 256 bytes of the tracker's memory for each slice.

**Test.** `TestWhereNobodyIsTrustedRestartsDoNotFillTheDisksForGood` and `TestEveryoneEvictingAtOnceLeavesTheFloorWhereNobodyIsTrusted`.
