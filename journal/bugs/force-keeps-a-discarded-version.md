# With no tracker, `--force` deleted the current version's last copies, and kept a discarded one

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** With the server lost, 100 of the current version's 110 slices went, and all of the discarded one stayed. Our own [order of deletion](../order-of-deletion.md) had caused it.

**Cause.** With no answer, a listed slice was presumed to have a source, and a retired one was not. We had guessed that the swarm's repairs make that likelier. But no answer is just what a donor gets when the swarm is gone.

**Fix.** Where nothing is known, the two are presumed alike, so the retired one goes first. A discarded slice goes before any but an import's double.

**Cost.** A donor that is forced while it can reach nobody may delete a retired version's last copies beside listed slices that others have.

**Test.** `TestWithTheServerLostAForcedCapKeepsTheListedModel`, `TestTheOrderOfDeletionKeepsItsPromises`, and the script of this name.
