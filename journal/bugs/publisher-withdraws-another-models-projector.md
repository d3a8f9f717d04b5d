# A publisher of `seer-*` could blind the operator's `seer`

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** The seed signed her `withdraw seer-mmproj`.

**Cause.** A projector was judged by its own name, which the operator never chose.

**Fix.** No publisher can change a projector, or replace a model that sees, and no publish replaces one that a listed version needs.

**Cost.** None.

**Test.** `TestAProjectorIsSignedOnlyWithItsModel`, and the script `publisher-withdraws-another-models-projector`.
