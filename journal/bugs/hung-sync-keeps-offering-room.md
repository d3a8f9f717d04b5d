# A donor whose syncs hung went on offering room, and held up `leave`

**Fixed.**

**Found by** an outside test of [the fix for a hung heir](leave-waits-for-an-heir-that-cannot-write.md).

**How it showed.** `leave` was still waiting for that heir after 120 s.

**Cause.** The store watched only its writes. A device that has hung still takes those into the cache, and it is the sync that never ends.

**Fix.** The syncs of slices and of their folder are watched too.

**Cost.** A donor whose disk takes over 30 s for one sync, with no write ending meanwhile, offers no room until that ends.

**Test.** `TestADiskWhoseSyncsHangIsNoticed`.
