# Another user's chat evicted the copies of `import --copy`, if the file had once been imported in place

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** The owner deleted the file afterwards, and the model no longer worked offline.

**Cause.** The earlier import stayed, and a copy of a slice that an imported file has too was never spared.

**Fix.** A copy that succeeds ends the earlier import of the same file, for the slices that it has copied.

**Cost.** Copies that are evicted later are fetched again, even if the file is still there, as after any other `import --copy`.

**Test.** `TestAGuestSparesTheCopyOfAFileThatWasOnceImportedInPlace`.
