# A donor deleted a file that was still being moved in

**Fixed.**

**Found by** a lead from a review, then shown on the real program.

**How it showed.** A donor started while `mv` had brought 1,000 of a file's 100,032 bytes from another drive. It deleted the file, `mv` then deleted the source, and the swarm's only copy was gone.

**Cause.** A file that read wrong or short twice in a row was taken to be worthless. Of two files with one hash in their names, the second was deleted unread.

**Fix.** Such a file goes into [quarantine](../damaged-files.md). Of two files, one is deleted only when the other has been verified and synced.

**Test.** `TestADonatedFileThatIsStillBeingMovedInSurvivesTheCheck`, `TestOfTwoFilesWithOneHashTheSoundOneIsKept`, `TestAFullDonorKeepsADamagedFileUntilItCanReplaceIt`.
