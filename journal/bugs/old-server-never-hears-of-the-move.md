# An old server that was down during a move never heard of it, and went on confirming replaced models

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The old server was stopped while its folder was copied, and then started again. No donor followed the move. A mistyped address that was then corrected did the same.

**Cause.** Only `trackers --add` told the former address, and only once.

**Fix.** The seed sends each catalogue to the last three addresses that its trackers have left, and tries for a day. An old server so hears of the move and of every later change, and its seed pauses itself.

**Cost.** After each change, a seed dials up to three addresses that the swarm has given up, at length once in five minutes. Those few kilobytes are not counted toward its limits.

**Test.** `TestAnOldServerThatMissedTheMoveHearsOfItAndOfLaterChanges`.
