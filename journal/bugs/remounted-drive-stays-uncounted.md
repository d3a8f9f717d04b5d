# After a donor's drive was unmounted for a moment, its copies were served to nobody

**Fixed.**

**Found by** an outside test of the fixes to copies and repair.

**How it showed.** All 110 files were back, and `status` said `no source` until the donor was restarted.

**Cause.** The store [followed the folder's name](7.30-removed-folder-never-refills.md) to the empty mount point and dropped every slice. Nothing listed the folder again.

**Fix.** Every 20 s a donor lists its folder, and verifies and takes in the finished files that it does not know.

**Test.** `TestFilesCountAgainWhenTheirFolderComesBack`.
