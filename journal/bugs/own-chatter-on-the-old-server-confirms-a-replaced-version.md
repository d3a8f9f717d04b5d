# After a move, a chatter on the old server got a replaced version as confirmed

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** `serve` ran from the old server's data folder, and stayed with the old tracker.

**Cause.** That of [the old seed](old-seed-stays-with-its-own-tracker.md).

**Fix.** That of [the old server that never heard](old-server-never-hears-of-the-move.md).

**Cost.** None beyond that fix's.

**Test.** `TestAnOldServerThatMissedTheMoveHearsOfItAndOfLaterChanges`.
