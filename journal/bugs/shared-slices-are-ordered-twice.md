# A slice that two models shared was ordered once for each

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** Disks that should have got three copies got four, and were 90% full. Where nobody is trusted, that room [is not given back](untrusted-surplus-blocks-repair.md).

**Cause.** The tracker counted the copies on their way for each model apart.

**Fix.** A slice waits while copies of another with the same hash are on their way.

**Test.** `TestASliceThatTwoModelsListIsNotOrderedForEach`.
