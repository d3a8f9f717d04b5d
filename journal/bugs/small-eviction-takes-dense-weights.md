# A small eviction left a pulled model unable to start

**Fixed.**

**Found by** a lead from a review, then shown on the real program.

**How it showed.** After `pull --all`, a slightly lower `cache` took the dense weights, so that no chat worked offline.

**Cause.** They arrive first, and so were the least recently used.

**Fix.** A model's dense weights [go after its experts](../eviction-order.md).

**Test.** `TestASmallEvictionAfterAPullTakesOnlyExperts`, `TestTheOrderInWhichModelsAreEvicted`.
