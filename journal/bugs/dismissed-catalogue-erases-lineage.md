# Dismissing a retired key's catalogue could erase the list of ancestors for good, so that a later restore undid changes

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** That catalogue named one ancestor, of version 2^60. After `catch-up --keep mine`, every catalogue named only that one, and nodes took any higher version.

**Cause.** The list [begins where both sides' lists are complete](old-catalogue-conflicts-after-join.md), and that place was taken on the other side's word.

**Fix.** An ancestor counts only if its version is below that of the catalogue which names it. So a retired key can affect only the versions from before its retirement.

**Test.** `TestADismissedCataloguesFalseAncestorsHideNoLaterFork`.
