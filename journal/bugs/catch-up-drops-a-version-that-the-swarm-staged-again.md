# `catch-up` cancelled a version that both sides had staged

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `release` said that nothing was staged.

**Cause.** Only one side was asked whether it had staged the version again.

**Fix.** A version stays unless some side has retired it and does not stage it.

**Cost.** None.

**Test.** `TestAJoinKeepsAVersionThatBothSidesHaveStaged`, and the script `catch-up-drops-a-version-that-the-swarm-staged-again`.
