# Donors that had been in another swarm with the same file refused every eviction

**Fixed.**

**Found by** an outside test of the second round of fixes to copies.

**How it showed.** A new model stayed at no copies or one, beside fifth copies, though the operator trusted everyone.

**Cause.** [The other swarm's slices](leave-trusts-another-swarms-witness.md) were taken to be all that its manifest listed, even those that were fetched for this swarm.

**Fix.** A donor [records which slices it has fetched](late-drive-loses-other-swarms-copies.md) since it moved, and protects only the others.

**Cost.** It still refuses to evict those, and the tracker is not told. If the earlier swarm is gone, `leave` needs `--force`.

**Test.** `TestOnlyTheVeryFilesThatADonorFetchedAreItsPresentSwarms`.
