# The advised `discard` deleted a model that the advice had left out

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** 71 of its 130 slices were gone.

**Cause.** The advice read the catalogue's last 256 retired versions, and a discard covers all.

**Fix.** Once that list is full, it adds those that the folder remembers.

**Cost.** It calls them gone without looking for their files.

**Test.** `TestAVersionThatTheCatalogueHasNoRoomToNameIsStillRetired`, and the script `discard-deletes-a-version-that-the-advice-left-out`.
