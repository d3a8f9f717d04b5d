# With no donor left, a restart of `host` silenced the guide's only alert

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** `kestrel_model_least_copies` was still absent after 140 s, while the model had no copy at all.

**Cause.** The metric was left out until the tracker had caught up, which waits for a first donor with no limit.

**Fix.** After two minutes of that wait, the tracker reports its counts, with their causes. Calling it caught up then was rejected: donors that return together after a long cut would be ordered to copy everything again.

**Cost.** None.

**Test.** `TestATrackerThatNoDonorReachesReportsTheLackOfCopies`, and the script `alert-is-silent-with-no-donors`.
