# A thief who padded the catalogue kept the swarm

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Every answer failed with "the catalogue is longer than 4194304 bytes".

**Cause.** The answer was a merge that began from the thief's bytes.

**Fix.** [The folder has only what the operator has accepted](../only-what-the-operator-accepts.md). `catch-up` also refuses a catalogue that leaves no room for that answer.

**Cost.** One `catch-up` after a restore.

**Test.** `TestATheftWhileTheServerIsOffRaisesTheAlarmAndIsUndone`, and the script `padded-catalogue-blocks-the-answer-to-a-theft`.
