# A theft that was answered after a week left the thief's revocations in force

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The invite stayed refused, and its name could not be used again.

**Cause.** After a week `--stolen` sent the operator to a join, which keeps revocations.

**Fix.** [The folder has only what the operator has accepted](../only-what-the-operator-accepts.md), so `--stolen` never asks.

**Cost.** One `catch-up` after a restore.

**Test.** `TestATheftWhileTheServerIsOffRaisesTheAlarmAndIsUndone`, and the script `late-stolen-keeps-the-thiefs-revocations`.
