# In a small cache, a picture failed with "no room on this disk"

**Fixed.**

**Found by** an outside test of the engine, with tiny models of many architectures.

**How it showed.** Chats in words worked. One with a picture waited 20 s, and got 503, `there is no room on this disk`. The cache held the dense weights and a dozen experts, but not the whole projector beside them.

**Cause.** The projector had a pager like a model's, which took all of its slices for dense weights and asked for them at once. It waited for room that its own turn was holding.

**Fix.** The projector's slices pass through the room beside the model's dense weights in groups, as experts do. A cache with no room there for one slice is refused at once, with the size that would do. See [a turn acquires its projector](../a-turn-and-its-projector.md).

**Cost.** None.

**Test.** `TestACompanionPassesThroughTheRoomBesideTheDenseWeights`.
