# A withdrawn model lost some slices altogether, while others kept five or six copies

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** A new model needed half of the room of a withdrawn one that had six copies. Up to 6 of its 410 slices lost every copy.

**Cause.** Each donor deleted retired slices in an order of its own, and asked nobody.

**Fix.** A retired slice [makes way only on a witness's word](lying-tracker-displaces-withdrawn-model.md).

**Test.** `TestOnlyTheOperatorGivesUpARetiredModelsLastCopies`.
