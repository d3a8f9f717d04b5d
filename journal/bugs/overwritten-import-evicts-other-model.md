# `pull` and `export` of a model whose imported file had been overwritten evicted every other model

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** The model was larger than the cache. The pull was not refused, evicted a pulled model, and then failed. The export evicted it too.

**Cause.** Both planned their room as if [the overwritten file](overwritten-import-excuses-small-cache.md) still had the slices.

**Fix.** Both first verify the slices that lie in a file which has been written since its import.

**Cost.** Such a file is read twice, until it is imported again.

**Test.** `TestAnOverwrittenImportEvictsNoOtherModel`.
