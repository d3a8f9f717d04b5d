# A turn lost slices to its own prefetching

**Fixed.**

**Found by** an outside test of the engines.

**How it showed.** A turn that needed nine tenths of the cache worked, and then failed offline.

**Cause.** Guessed slices had arrived later than the ones that the turn had used, so they were evicted later.

**Fix.** A turn claims the slices that it uses. They are evicted only after all others, and after guesses that are still on their way.

**Test.** `TestATurnEvictsGuessesBeforeItsOwnSlices`.
