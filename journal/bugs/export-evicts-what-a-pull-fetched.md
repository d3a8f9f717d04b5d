# An export through a full cache evicted slices that a finished pull needed

**Fixed.**

**Found by** reading the code.

**How it showed.** The pull succeeded, and the model then did not work offline.

**Cause.** The export deleted each batch that it had fetched, unless the slices were in use at that very moment.

**Fix.** It leaves those that a pull or a turn has claimed at any time since the batch began.

**Test.** `TestAnExportLeavesWhatAPullHasFetchedMeanwhile`.
