# After going back and upgrading again, a saved model was not kept

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** A user tried ed313c81, saved a model with 56a64e4b's `pull --all`, and upgraded for good. The next chat evicted 7 of its 101 slices.

**Cause.** The note of the migration was taken to mean that no older program had run since.

**Fix.** That is now true, since older programs refuse format 3.

**Cost.** Going back to an earlier build takes a backup of the data folder. A folder in which this had already happened under ed313c81 shows no sign of it, so there the model must be pulled again.

**Test.** `TestWhateverWritesInAFolderShutsOutBuildsOfFormatTwo`, `TestRecordedFoldersAreCarriedOver`
