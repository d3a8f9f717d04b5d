# One start of the previous release destroyed a donor's identity on exFAT

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** On a drive without permissions, `identity.key` only points to the key. 56a64e4b took the pointer for a damaged key, and wrote a new one over it. The donor had been enrolled by its id, so none of its copies counted.

**Cause.** What that file may hold had changed, and the folder's format had not.

**Fix.** The format is 3 for every role, and is marked before a first key is made. This build [writes over no damaged key](misread-key-is-overwritten.md) either.

**Cost.** Going back to an earlier build takes a backup of the data folder.

**Test.** `TestWhateverWritesInAFolderShutsOutBuildsOfFormatTwo`, `TestRecordedFoldersAreCarriedOver`
