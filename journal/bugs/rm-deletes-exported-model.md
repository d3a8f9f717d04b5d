# `rm` of one model deleted the weights of another that `export` had fetched again

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** The second model had once been removed. After its export `list` showed all of it, and after `rm` of the first, one slice of 74.

**Cause.** An export kept what it fetched, but left the model's mark of removal.

**Fix.** An export that keeps the weights makes the model the owner's, as a pull does.

**Test.** `TestAModelThatAnExportHasFetchedAgainIsNoLongerRemoved`.
