# `catch-up` drops a withdrawal and a ban that were signed in a very old snapshot, if that was then copied

**Open.** `catch-up --dry-run` shows both, among the swarm's changes. Make them again afterwards.

**Found by** an outside test of the limits.

**How it showed.** The snapshot was 270 changes old. The withdrawn model was listed again.

**Cause.** The swarm's ancestors do not reach back so far, so the copied catalogue is taken for the one at which the two sides parted.

**Fix.** None was built. Joining from the last version that a tracker had confirmed would apply the last change of every ordinary backup a second time, and so lift a ban that the swarm had made again.

**Test.** `TestACopyOfAVeryOldSnapshotKeepsItsOwnBan`, which is expected to fail, and the script `moved-snapshot-loses-its-own-withdrawal`.
