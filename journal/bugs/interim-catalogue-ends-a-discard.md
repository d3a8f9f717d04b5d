# A ban while the seed was down silently ended a `discard`

**Fixed.**

**Found by** a review of `kestrel discard`, and by an outside test of the swarm.

**How it showed.** With the seed down, the operator replaced a model, ran `discard`, and then made an urgent change. When the seed came back, the catalogue had no discard, so on tight disks the new version got no three copies.

**Cause.** An [interim catalogue](invite-announces-unserved-model.md) has the folder's own signed again under a later version, and a discard holds only in the version that it names.

**Fix.** The folder's catalogue renews the discard. The interim one does not have it.

**Test.** `TestADiscardOutlastsAnInterimCatalogue`.
