# A chat hung when an imported file's drive stopped answering

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** With the seed up, the chat had neither a reply nor an error after 120 s, and `serve` did not stop on SIGTERM.

**Cause.** Only the look at the files had a time limit, and a file that did not answer counted as unchanged. The chat then opened it, which nothing can cancel.

**Fix.** Every look, open, read and close of an imported file goes through its list's `userDrive`, which gives one call 15 s. While a call is overdue, the list's slices count as missing and are fetched. Nothing is deleted or forgotten. A fetch also watches for the drive to wake, and an offline chat waits for that within its patience. A limit of 2 s, as for the look, would have had a sleeping disk's weights downloaded again. The store's quick read from memory is not used here, since a network disk that blocked in it would stop the whole Go runtime.

**Cost.** The first chat waits 17 s. Each read of an imported file is copied once more. The reads of `import` itself [got a limit later](hung-drive-hangs-import.md).

**Test.** `TestAHungDrivesSlicesAreMissingUntilItAnswers`, `TestAGuardWaitsOnceAndRecovers`, and the script `hung-import-hangs-the-chat`.
