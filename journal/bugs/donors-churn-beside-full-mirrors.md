# Beside full mirrors, donors evicted and fetched the same slices for ever

**Fixed.**

**Found by** an outside test of the fixes to repair.

**How it showed.** Two donors with about 105 slices each deleted 600 to 800 every 20 s, and no slice gained a copy.

**Cause.** [The fix for pinned copies](mirrors-pin-spare-copies.md) caused it. A donor fetched a fourth copy so that a mirror could evict its own, which the mirror refused. To make room for the next such move, the donor evicted that very copy, with the mirror as its witness.

**Fix.** A witness is guessed to be pinned only for an eviction on a donor that could take the needy slice itself.

**Cost.** No copy is moved if that needs a pinned witness of lower rank.

**Test.** `TestNoCopiesGoRoundInCirclesBesideFullMirrors`.
