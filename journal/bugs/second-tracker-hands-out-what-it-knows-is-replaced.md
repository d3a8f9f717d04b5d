# A second tracker that took a restored server's catalogue handed out what it knew was replaced

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** It missed a replacement, and then took the fork. Although a donor had shown it the replacement, newcomers got the old version, marked as unconfirmed, until `catch-up`. It also admitted whom the other side had banned, and seeds and donors that stood in for a tracker gave out the old manifest.

**Cause.** A node with no operator's folder suspended nothing, because suspending everywhere had [let a refused change stop a model](refused-change-stops-a-model-at-the-second-tracker.md).

**Fix.** Every node decides by [one rule](../which-side-of-a-fork-is-stale.md), which needs only the two catalogues.

**Cost.** Without the folder's history, a tracker cannot tell whether the other side has made a ban or a replacement since the fork, or its own side has undone one. It heeds both until `catch-up`.

**Test.** `TestANodeWithNoOperatorsFolderHeedsARivalsReplacementUnlessThatIsStale`, and the script `second-tracker-hands-out-what-it-knows-is-replaced`.
