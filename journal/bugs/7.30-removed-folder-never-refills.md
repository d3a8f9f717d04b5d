# A donor whose `slices` folder was removed never stored a slice again

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** Four minutes later it had no slice, and `/healthz` was green.

**Cause.** The store kept the removed folder open.

**Fix.** Before it opens a file, the store checks that the folder still has its name, and makes it or opens it again.

**Cost.** One more `stat` for each file that is opened.

**Test.** `TestAFolderThatWasRemovedIsMadeAgain`.
