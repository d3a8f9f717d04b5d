# `rm --withdrawn` deleted the current version, if an earlier Kestrel had pulled it after a removal

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** A volunteer ran `rm`, went back to 0c4d4d6, pulled the model there, and upgraded again. `rm --withdrawn` then deleted 635 of the current version's 636 slices.

**Cause.** A removal leaves a mark, which 0c4d4d6 does not clear. The mark was believed although the weights were on the disk.

**Fix.** A chatter that starts clears the mark of a model whose dense weights are here, if it has any slice that its removal would have deleted.

**Test.** `TestPruneKeepsAModelThatAnEarlierVersionHasPulledAgain`.
