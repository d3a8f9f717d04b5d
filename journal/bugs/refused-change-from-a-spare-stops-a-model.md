# A refused change from a spare machine stopped a model on the server

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** While the server was down, a model was replaced in a spare machine's stale folder. The server returned, and handed out neither version until `catch-up`.

**Cause.** The server [suspended whatever a rival had retired](../when-a-catalogue-is-confirmed.md), and could not tell which side was the fork. That fix caused this.

**Fix.** A catalogue says whether it comes from a copy that no tracker had confirmed, so [a stale side's replacement suspends nothing](../which-side-of-a-fork-is-stale.md).

**Cost.** The model still stops where nothing shows which side is stale, as when both folders are copies, and no tracker has confirmed either.

**Test.** `TestOnlyAConfirmedBranchOutranksAnUnconfirmedOne`, `TestANodeWithNoOperatorsFolderHeedsARivalsReplacementUnlessThatIsStale`, and the script `refused-change-from-a-spare-stops-a-model`.
