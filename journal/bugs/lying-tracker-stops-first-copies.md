# A lying tracker that nobody followed kept a model from getting its first copy

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** Donors that were ordered to fetch extra copies never got them, though an honest tracker and the seed were in reach.

**Cause.** As [for `pull`](lying-tracker-fails-pulls.md): only the lookups of chats and repairs were ever moved to another tracker.

**Fix.** Any slice that is still being looked up after 10 s is moved.

**Test.** `TestWhenALookupLeavesTheUsualTracker`.
