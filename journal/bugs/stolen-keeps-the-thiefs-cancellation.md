# `rotate-key --stolen` did not bring back a staged version that the thief had cancelled

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `release` said that nothing was staged.

**Cause.** The undoing was a merge, in which a cancellation wins.

**Fix.** [The folder has only what the operator has accepted](../only-what-the-operator-accepts.md).

**Cost.** One `catch-up` after a restore.

**Test.** `TestATheftWhileTheServerIsOffRaisesTheAlarmAndIsUndone`, and the script `stolen-keeps-the-thiefs-cancellation`.
