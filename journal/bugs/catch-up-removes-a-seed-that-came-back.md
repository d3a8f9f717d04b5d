# `catch-up` removed a seed that had been let back in since the backup

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The seed was removed before the backup, and its ban was lifted afterwards. Joining the two sides banned it again.

**Cause.** [The fix for removed seeds](catch-up-revives-removed-node.md) took any side's ban for a removal.

**Fix.** A ban that the two sides had when they parted does not count.

**Test.** `TestCatchingUpKeepsASeedThatHasComeBack`.
