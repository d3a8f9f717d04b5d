# A donor whose slices left their own drive under an earlier version takes no copies, and is no witness, until a file is deleted

**Open.** It loses nothing, and the donor's log says what to do.

**Found by** an outside test of [the fix for moved donors](moved-donor-counts-but-is-no-witness.md).

**How it showed.** The donor counted, but never filled, and another donor's `leave` kept slices that it had.

**Cause.** An earlier version noted that there was a drive, but not where. So slices that were moved look just like strays in the mount point of a drive that is away.

**Fix.** Taking such slices to have been moved was tried, and undone. A donor with strays then filled its mount point again, and the drive hid 8 to 11 last copies.

**Meanwhile.** Delete `donor/slices-on-own-drive`, if the slices are on the same disk as the data folder for good.

**Test.** `TestSlicesBesideAnEarlierVersionsNoteOfADriveHaveBeenMoved`, which is expected to fail.
