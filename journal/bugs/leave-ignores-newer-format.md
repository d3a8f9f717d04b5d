# `leave` deleted a donor's folder of a newer format

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `donate` refused the folder, but `leave` removed it with the swarm's last copies, and exited 0.

**Cause.** The format was checked only when a node started, and `leave` started none if it counted no slices.

**Fix.** `leave` checks the format before it does anything else, with `--force` too.

**Test.** `TestAForcedLeaveDeletesOnlyTheDonorsOwnFiles`.
