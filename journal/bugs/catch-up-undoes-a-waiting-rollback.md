# `catch-up` undid a rollback that was waiting for the seed

**Fixed.** No release had it.

**Found by** an outside test of [the fix that caused it](catch-up-forgets-a-waiting-release.md).

**How it showed.** With the seed down, the operator went back from a second version to the first. A spare caught up, and only banned a network. The server's `catch-up` then put the second version back, and named no conflict.

**Cause.** The interim catalogue listed no retired version, so the spare made up a list from its records, with the first version in it. `catch-up` took that for a decision to give that version up.

**Fix.** The other side's list is no evidence about a version that had been retired before the fork.

**Cost.** If the other side really did undo such a rollback, by publishing the second version again, the folder's rollback stands.

**Test.** `TestAWaitingRollbackOutlastsAnUnrelatedChangeInASpare`.
