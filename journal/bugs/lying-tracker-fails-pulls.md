# One tracker that named false holders failed `pull` and `export` for good

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** They failed with `no reachable holder`, though an honest tracker and the seed were in reach. New donors likewise never got their first copies.

**Cause.** Only the lookups of chats and repairs were ever moved to another tracker.

**Fix.** Any slice that is still being looked up after 10 s is moved, and so is one whose lookup has failed.

**Test.** `TestWhenALookupLeavesTheUsualTracker`.
