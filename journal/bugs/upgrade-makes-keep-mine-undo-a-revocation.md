# After an upgrade, `catch-up --keep mine` undid a revocation

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The revoked invite chatted again.

**Cause.** The first form of [the migration](../only-what-the-operator-accepts.md#folders-of-ed313c81) took out every followed change, though the operator may have repeated one.

**Fix.** Revocations and removals of seeds stand, as in any join.

**Cost.** A thief's revocations stand too, in a folder that an earlier build has signed in since.

**Test.** `TestDismissingFollowedChangesKeepsAReplacementThatWasSignedOnTop`, and the script `upgrade-makes-keep-mine-undo-a-revocation`.
