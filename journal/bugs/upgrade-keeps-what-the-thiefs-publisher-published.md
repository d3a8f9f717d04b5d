# After an upgrade, the model of a thief's publisher outlasted `--keep mine` and `--stolen`

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** His version was listed as genuine.

**Cause.** The earlier build's seed had signed it on top of the followed changes, so it passed for the operator's own.

**Fix.** A version whose publisher's leave came with those changes is taken out with them.

**Cost.** None.

**Test.** `TestDismissingFollowedChangesTakesBackWhatTheirPublisherHasPublished`, and the script `upgrade-keeps-what-the-thiefs-publisher-published`.
