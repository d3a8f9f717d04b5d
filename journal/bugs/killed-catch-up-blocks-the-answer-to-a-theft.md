# After a killed `catch-up`, `rotate-key --stolen` refused for good

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It spoke of unreviewed changes, and `catch-up` said that there were none.

**Cause.** One check looked at one of two files, and the other at both.

**Fix.** [The folder has only what the operator has accepted](../only-what-the-operator-accepts.md), so there are no such files, and no week.

**Cost.** One `catch-up` after a restore.

**Test.** `TestATheftWhileTheServerIsOffRaisesTheAlarmAndIsUndone`, and the script `killed-catch-up-blocks-the-answer-to-a-theft`.
