# A tracker on another branch of the catalogue counted as having the donor's own

**Fixed.**

**Found by** an outside reading of the code.

**How it showed.** In a test, a donor took a tracker with the same version and other contents to agree with it. It could then have deleted, as retired, a model that the other branch lists.

**Cause.** Only the versions were compared.

**Fix.** The digests are compared too, unless the tracker is too old to send one.

**Cost.** While the catalogue is split, such a donor deletes no retired slice, as was already so when the versions differed.

**Test.** `TestATrackerOnAnotherBranchOfTheCatalogueBearsOutNoDeletion`.
