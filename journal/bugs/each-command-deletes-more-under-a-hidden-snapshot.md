# Under a snapshot that cannot be seen, each command deleted another 256 MB

**Fixed.**

**Found by** an outside test of the fixes to disks and folders.

**How it showed.** Three tries of one small pull deleted most of an 800 MB model.

**Cause.** [The hour's pause](../deleting-for-room.md) was kept only in memory.

**Fix.** A cache that has stopped deleting leaves an empty file that says so, and the next process goes on from there.

**Test.** `TestEvictionStopsWhenItFreesNothing`, and the script `each-command-deletes-more-under-a-hidden-snapshot`.
