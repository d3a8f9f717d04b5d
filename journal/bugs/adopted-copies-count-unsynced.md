# A donor vouched for its owner's chat weights that had just been copied and had not reached the disk

**Fixed.**

**Found by** an outside test of the fixes to donors.

**How it showed.** A data folder was moved with `cp -a`, and its owner began to donate. After a power cut 3 s later, 48 of 92 slices were on no disk.

**Cause.** A hard link to the chatter's file has its final name at once, and [such a file was not synced](restored-copies-count-unsynced.md).

**Fix.** It is synced before it is reported, as a fetched file is.

**Cost.** One sync for each such slice.

**Test.** `TestAFileThatIsTakenFromTheSiblingIsSynced`.
