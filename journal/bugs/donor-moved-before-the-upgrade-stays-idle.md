# A donor whose slices left their own drive under an earlier version takes no copies, and is no witness, until a file is deleted

**Open.** It loses nothing, and the donor's log says what to do. No release wrote such a note, except on a full disk: 55b2be3 wrote none, and 9144a3cb already wrote the path.

**Found by** an outside test of [the fix for moved donors](moved-donor-counts-but-is-no-witness.md).

**How it showed.** The donor counted, but never filled, and another donor's `leave` kept slices that it had.

**Cause.** An earlier version noted that there was a drive, but not where. So slices that were moved look just like strays in the mount point of a drive that is away.

**Why no fix is possible.** Take two donors with such a note. One's owner has copied its slices into the mount point, and taken the drive away for good. The other fetched the same slices into its mount point while its drive was away, and that drive will be back.
Their folders have the same bytes, and no peer knows of the drive, so any program treats them alike. Whatever the second stores there will be hidden, so it may neither take copies nor vouch for them. Only the owner knows which donor this is, and deleting the note is how the owner says so.

**Tried.**

- Taking such slices to have been moved. A donor with strays then filled its mount point again, and the drive hid 8 to 11 last copies.
- Taking copies, but being no witness. In `TestADonorTakesNoCopiesWhileItsDriveIsAway` that put all 66 slices into the bare mount point. They would count as copies until the drive hid them, and then fill a disk that the owner never gave, where nothing could delete them.

**What to do.** Delete `donor/slices-on-own-drive`, if the slices are on the same disk as the data folder for good.

**Test.** `TestSlicesBesideAnEarlierVersionsNoteOfADriveHaveBeenMoved` is expected to fail. The safe behaviour is pinned by `TestOnlyTheOwnerCanEndAnEarlierVersionsNoteOfADrive`.
