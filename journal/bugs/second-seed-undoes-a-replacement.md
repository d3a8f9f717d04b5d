# A second seed that lacked a new model's file signed the replaced version back in

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The seed had been stopped during a `publish`, and started before the file was copied. The whole swarm went back to the earlier version.

**Cause.** A fix let the seed sign an interim catalogue, and it took its own saved catalogue for the swarm's.

**Fix.** A seed [holds a version back](seed-announces-a-version-whose-file-is-away.md) only if it is the swarm's only seed.

**Test.** `TestASeedHoldsBackNothingThatTheSwarmMayHaveHad`.
