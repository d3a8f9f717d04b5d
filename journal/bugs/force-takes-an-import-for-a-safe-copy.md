# `config disk --force` left slices only in an imported file, and kept those that the seed had

**Fixed.**

**Found by** an outside test of [the fix that made imports no anchors](imported-file-is-an-anchor.md).

**How it showed.** Where donors were trusted, about 50 of a model's 110 slices were left only in another donor's import.

**Cause.** The order of deletion took the word of one trusted donor of higher rank to be as good as an anchor's proof. An inventory does not say which slices are imported.

**Fix.** That special case is gone. In every swarm, what an origin proves now goes before what only a donor or two say that they have.

**Rejected on paper.** Leaving imports out of inventories. A slice that an import has would then look like a last copy, and real last copies would go in its place.

**Cost.** With no origin, a forced cap in a trusted swarm always asks twice, which takes up to 20 s more beside a dead donor.

**Test.** `TestTheOrderOfDeletionKeepsItsPromises`, and the script of this name.
