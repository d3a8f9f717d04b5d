# After `host` was killed while following a thief, `rotate-key --stolen` signed the thief's model as genuine

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A newcomer got the thief's version by the bare name.

**Cause.** The record of what was followed was written before the catalogue, so the difference passed for the operator's own change.

**Fix.** [The folder has only what the operator has accepted](../only-what-the-operator-accepts.md). A folder that was left so gets its earlier catalogue back.

**Cost.** One `catch-up` after a restore.

**Test.** `TestATheftWhileTheServerIsOffRaisesTheAlarmAndIsUndone`, `TestTheAnswerToATheftHasNothingThatAnEarlierBuildFollowed`, and the script `killed-follow-makes-a-thiefs-model-genuine`.
