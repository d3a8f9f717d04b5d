# After going back to an earlier version, a host forgot the month's traffic

**Fixed.**

**Found by** an outside test of the last fixes.

**How it showed.** A host that had used up its monthly cap went back to cb4b95a, counted nothing, and served again.

**Cause.** [An earlier fix](confined-service-misses-monthly-cap.md) moved every host's count to a file that cb4b95a does not read.

**Fix.** The count stays where it was, unless root runs the host in another user's data folder.

**Cost.** In that one case, going back still forgets what this version has counted.

**Test.** `TestAHostKeepsItsCountWhereEarlierVersionsReadIt`.
