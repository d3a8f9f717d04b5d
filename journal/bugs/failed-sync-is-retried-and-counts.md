# A found file whose sync had failed counted after a second sync, which saved nothing

**Fixed.**

**Found by** an outside test of the fixes to donors.

**How it showed.** Slices were restored to a thin disk whose pool was full. The donor's first sync failed and its second succeeded. Another donor left on its word, and after a remount the last copies were gone.

**Cause.** Linux reports a failed write once, and does not try it again.

**Fix.** Such a slice is dropped, and its file is kept. It counts only once its verified bytes have been written again and synced.

**Cost.** The file is written again at each try, which comes after 10 s and then less and less often.

**Test.** `TestFilesThatWereCopiedInAreSyncedBeforeTheyAreReported`.
