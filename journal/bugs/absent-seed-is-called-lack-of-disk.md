# While the seed was away, `status` asked an enrolled swarm for disk that it did not need

**Fixed.**

**Found by** an outside test of the fixes to repair.

**How it showed.** It asked for 1.7 MB, and suggested `discard`. Once the seed was back, the model fitted on the same disks.

**Cause.** [The fix for an understated lack](status-misstates-the-lack.md) caused it. It took a tracker with no orders to be unable to make room, but nothing is evicted for a slice that has no source.

**Fix.** Surplus copies stop counting as room only once the planner has looked for room and found none, and only for the slices that have a source.

**Cost.** None.

**Test.** `TestAModelThatWaitsForItsSeedLacksNoDiskWhileSpareCopiesCanMakeWay`.
