# A cache above the stated minimum failed every picture, and blamed the disk

**Fixed.**

**Found by** an outside test of every promise, with a record of clients' requests.

**How it showed.** Chats in words worked. One with a picture waited 20 s, and got 503, `there is no room on this disk`. The cache was larger than the least that the model or its projector was said to need, but did not hold both.

**Cause.** The projector had a pager like a model's, which took all of its slices for dense weights and asked for them at once. It waited for room that its own turn was holding.

**Fix.** The projector's slices pass through the room beside the model's dense weights in groups, as experts do. A cache with no room there for one slice is refused at once, with the size that would do. See [a turn acquires its projector](../a-turn-and-its-projector.md).

**Cost.** None.

**Test.** `TestACompanionPassesThroughTheRoomBesideTheDenseWeights`.
