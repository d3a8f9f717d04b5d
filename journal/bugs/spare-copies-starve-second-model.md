# Where nobody was enrolled, a new model was left with one copy after a restart of the tracker

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** 40 slices had one copy, beside 83 of another model with five or six.

**Cause.** The tracker [had forgotten](forgotten-repairs-fill-disks.md) which donors had each slice first, so it could free no spare copy.

**Fix.** It saves that, and reads it at its next start.

**Test.** `TestWhereNobodyIsTrustedARestartedTrackerStillFreesSurplus`.
