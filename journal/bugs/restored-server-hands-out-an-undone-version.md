# A restored server handed out a version that it knew the operator had undone

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The swarm had gone back to an earlier file after the backup, and a newcomer got the bad one.

**Cause.** The two catalogues alone do not show which side went back, and the server guessed that it had.

**Fix.** It compares with the catalogue at the fork, from its history.

**Cost.** None.

**Test.** `TestARivalSuspendsOnlyWhatItHasChangedSinceTheFork`, and the script `restored-server-hands-out-an-undone-version`.
