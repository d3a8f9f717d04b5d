# `rotate-key --stolen` undid changes that were in the backup, and had been accepted

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A model was unlisted, a ban was lifted, and a revoked invite worked again.

**Cause.** The record of followed changes travelled with the backup, and was applied again.

**Fix.** [The folder has only what the operator has accepted](../only-what-the-operator-accepts.md), and nothing is undone.

**Cost.** One `catch-up` after a restore.

**Test.** `TestARestoredHostServesTheSwarmsChangesAndSignsAfterCatchUp`, and the script `stolen-goes-back-beyond-the-backup`.
