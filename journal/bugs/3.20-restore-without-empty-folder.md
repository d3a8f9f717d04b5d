# A restored `operator/` without its empty `models/` could publish nothing

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Every `publish` failed with "no such file or directory" after a restore from a backup that holds only files.

**Cause.** Only `init` made that folder.

**Fix.** `publish` makes it.

**Test.** `TestAFolderWithoutItsEmptySubfolderCanPublish`.
