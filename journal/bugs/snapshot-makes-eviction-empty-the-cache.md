# On a full disk with a snapshot, a small pull deleted the whole cache, and still failed

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** A backup made of hard links held a cache's files. A pull of 31 slices deleted all 201 of another model, and freed nothing.

**Cause.** Eviction assumed that each deletion freed its size. The shortfall grew with each new slice, and each was evicted anew.

**Fix.** A file that something else holds is not evicted for the disk, and deletions that free nothing come to a stop. The error says that a snapshot may be the cause. See [the rule](../deleting-for-room.md).

**Cost.** A snapshot that the system does not show still costs up to 256 MB of the cache an hour.

**Test.** `TestFilesThatABackupHoldsAreNotEvictedForTheDisk`, `TestEvictionStopsWhenItFreesNothing`, and the script `snapshot-makes-eviction-empty-the-cache`.
