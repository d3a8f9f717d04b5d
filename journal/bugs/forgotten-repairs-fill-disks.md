# Where nobody was enrolled, restarts of donors and the tracker filled the disks with fourth copies

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** After three such restarts, 167 of 210 slices had four copies for good. A donor then died, and nine slices stayed at two.

**Cause.** [Which donors had a slice first](restarts-fill-disks-for-good.md) was only in the tracker's memory, and without that no copy may be deleted.

**Fix.** Where nobody is trusted, the tracker saves that order in the file `arrivals` whenever it changes, and when it stops. An old or damaged file only keeps more copies.

**Cost.** The tracker writes nine bytes for each copy, at no more than 100 kB a second.

**Test.** `TestWhereNobodyIsTrustedARestartedTrackerStillFreesSurplus`.
