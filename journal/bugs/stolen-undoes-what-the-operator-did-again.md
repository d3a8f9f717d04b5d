# `rotate-key --stolen` undid what the operator had signed in that very folder

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A repeated ban, revocation and publish were called "what host took from the swarm".

**Cause.** Comparing catalogues cannot show a change that is repeated.

**Fix.** [The folder has only what the operator has accepted](../only-what-the-operator-accepts.md), so those commands are refused until `catch-up`.

**Cost.** One `catch-up` after a restore.

**Test.** `TestARestoredHostServesTheSwarmsChangesAndSignsAfterCatchUp`, and the script `stolen-undoes-what-the-operator-did-again`.
