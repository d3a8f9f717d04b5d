# A donor proved deleted slices from files that it still had open

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** A donor with an empty folder passed every audit, and as a witness had another donor delete the last copies.

**Cause.** Proofs were read through the store's cache of open files.

**Fix.** Every proof opens the file by its name, in the folder that now has the store's name.

**Cost.** One more `open` for each sample.

**Test.** `TestADonorFailsAnAuditOfAFileThatItHasOnlyOpen` and `TestADonorKeepsEachSliceThatItsWitnessCannotVerifyAndKeep`.
