# After a restore, `catch-up` brought back a waiting version that the operator had undone

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** While the seed was down, the operator published a version, made a backup, and went back to the earlier version. After a restore of that backup, `catch-up` listed the undone version again.

**Cause.** An interim catalogue named as held back every version that had ever waited, for as long as any model was waiting.

**Fix.** It names only the versions that a model has had since it was last withdrawn, or last had the version that the swarm has.

**Test.** `TestARestoreDoesNotBringBackAWaitingVersionThatWasUndone`.
