# Nothing said that a pulled version still needed the imported file of a removed one

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** After `pull --all` and `rm --withdrawn`, the user deleted the old version's file, and the current version lost the weights that the two shared.

**Cause.** A pull fetches nothing that any imported file has, and neither command named that file.

**Fix.** Both name each imported file that a model still needs, and the command that frees it. They do not copy the weights, since an import is how a user avoids having a model on the disk twice.

**Test.** `TestAPullNamesAnotherVersionsFileThatItNeeds`.
