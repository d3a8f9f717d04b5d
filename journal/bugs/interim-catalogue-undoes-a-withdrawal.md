# While the seed was down, a ban was sent out with a version that had been withdrawn

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** After `withdraw m` and a `publish` of other weights as `m`, newcomers went on chatting with the withdrawn version.

**Cause.** The [interim catalogue](invite-announces-unserved-model.md) took the new version for a replacement, and kept the swarm's.

**Fix.** A name that has been withdrawn since is not held back. It is announced as any new model is.

**Test.** `TestAnInterimCatalogueDoesNotListAWithdrawnVersion`.
