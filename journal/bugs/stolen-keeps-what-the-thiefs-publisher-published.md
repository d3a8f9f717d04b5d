# After `rotate-key --stolen`, the model of the thief's publisher answered as the operator's

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** Newcomers got his version, which was listed as genuine.

**Cause.** The seed signed for him on a leave that the operator had never accepted.

**Fix.** [The folder has only what the operator has accepted](../only-what-the-operator-accepts.md). A thief of the whole folder has real publishers' tickets too, so `--stolen-folder` names every publisher's version. It does not withdraw them, since donors may have the only copies.

**Cost.** One `catch-up` after a restore.

**Test.** `TestNobodyGainsAPowerByARestoreATheftOrATakeover`, `TestARestoredHostServesTheSwarmsChangesAndSignsAfterCatchUp`, and the script `stolen-keeps-what-the-thiefs-publisher-published`.
