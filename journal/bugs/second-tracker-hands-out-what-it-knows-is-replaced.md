# A second tracker that took a restored server's catalogue handed out what it knew was replaced

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** It missed a replacement, and then took the fork. Although a donor had shown it the replacement, newcomers got the old version, marked as unconfirmed, until `catch-up`. It also admitted whom the other side had banned, and seeds and donors that stood in for a tracker gave out the old manifest.

**Cause.** A node with no operator's folder suspended nothing, because suspending everywhere had [let a refused change stop a model](refused-change-stops-a-model-at-the-second-tracker.md).

**Fix.** [Every node heeds every rival](../which-side-of-a-fork-is-stale.md). At first a second tracker took all of a rival's bans and replacements for new, so a lifted ban came back, and a version that had been published again stopped. A tracker now keeps its earlier catalogues, and compares with the one at the fork.

**Cost.** A refused replacement stops the model again, until `catch-up`.

**Test.** `TestATrackerWithNoOperatorsFolderHeedsEveryRival`, `TestATrackerWithNoOperatorsFolderHeedsNothingFromBeforeTheFork`, and the scripts `second-tracker-hands-out-what-it-knows-is-replaced`, `second-tracker-outranks-the-swarms-replacement`, `lifted-ban-returns-at-the-second-tracker` and `second-tracker-stops-a-version-that-was-published-again`.
