# After an upgrade, `catch-up --keep mine` undid the operator's own replacement

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The backup's version came back.

**Cause.** The first form of [the migration](../only-what-the-operator-accepts.md#folders-of-ed313c81) let the earlier catalogue win over what was signed on top.

**Fix.** What was signed on top wins.

**Cost.** None.

**Test.** `TestDismissingFollowedChangesKeepsAReplacementThatWasSignedOnTop`, and the script `upgrade-makes-keep-mine-undo-own-changes`.
