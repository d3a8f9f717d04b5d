# After a move, the old seed stayed with the old tracker, and a new model got no copies

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** On real addresses with one port, the old seed never paused, and donors kept their connections to it.

**Cause.** A node on the operator's machine also looks for its tracker there. It so found the old one, and never heard that the seed had moved.

**Fix.** That of [the old server that never heard](old-server-never-hears-of-the-move.md).

**Cost.** None beyond that fix's.

**Test.** `TestAnOldServerThatMissedTheMoveHearsOfItAndOfLaterChanges`.
