# A restored seed that lacked a new model's file signed the replaced version back in

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** A server came back from an older disk with a current operator's folder, before the newest file was back. Every node went back to the earlier version.

**Cause.** That of [the second seed](second-seed-undoes-a-replacement.md).

**Fix.** A seed [holds a version back](seed-announces-a-version-whose-file-is-away.md) only if its operator's folder is no copy, and has no record of announcing it.

**Test.** `TestASeedHoldsBackNothingThatTheSwarmMayHaveHad`.
