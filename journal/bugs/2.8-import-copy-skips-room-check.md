# `import --copy` of a model that was imported in place skipped the check for room

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** It evicted every other model, and then failed.

**Cause.** The check left out linked slices, which are just the ones that a copy needs room for.

**Fix.** A copy reserves room for every slice. If copying one fails, its link is used as before.

**Test.** `TestACopyThatCannotFitEvictsNothing`.
