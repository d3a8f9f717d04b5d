# One chat with the previous release evicted a kept model

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** 56a64e4b ran once on an upgraded folder with a nearly full cache. Its chat with another model exited 0, and left a kept, withdrawn model with 94 of 101 slices.

**Cause.** Keeping changed what may be deleted, but the folder's format stayed 2, so that going back would stay easy.

**Fix.** The format is 3, which earlier builds refuse. The mark is synced, and a trim of the cache makes it too.

**What was tried.** Raising the format only while something is kept was weighed. Then every later change must decide again when to lower it, and a key's pointer needs the same mark.

**Cost.** Going back to an earlier build takes a backup of the data folder. If the slices are on a drive of their own, no mark in the data folder protects them from 56a64e4b with that backup. ed313c81 then finds no `kept.migrated` there, and keeps every complete version.

**Test.** `TestWhateverWritesInAFolderShutsOutBuildsOfFormatTwo`, `TestRecordedFoldersAreCarriedOver`
