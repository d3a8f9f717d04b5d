# `catch-up` and `rotate-key --stolen` kept one side's whole charter

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** A tracker that either side had added was lost, or a retired key signed again.

**Cause.** After a fork, a higher epoch is not a later one.

**Fix.** Trackers and keys are joined against the common ancestor, like everything else, and the root key signs the result if it is new.

**Test.** `TestBothSidesChartersAreJoined`.
