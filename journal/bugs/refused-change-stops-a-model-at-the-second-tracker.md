# A change that the swarm had refused stopped a model at the second tracker

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** With three full donors and two trackers, a chat got neither version.

**Cause.** Every tracker [suspended what a rival had retired](../when-a-catalogue-is-confirmed.md), although on the second one the rival was the refused fork.

**Fix.** At first only a node beside the operator's folder suspended anything, which [caused another bug](second-tracker-hands-out-what-it-knows-is-replaced.md). Now [the catalogues show which side is stale](../which-side-of-a-fork-is-stale.md).

**Cost.** See that page.

**Test.** `TestANodeWithNoOperatorsFolderHeedsARivalsReplacementUnlessThatIsStale`, and the script `refused-change-stops-a-model-at-the-second-tracker`.
