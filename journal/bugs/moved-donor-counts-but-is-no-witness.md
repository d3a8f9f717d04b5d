# A donor whose folders had been brought onto one disk took its drive to be away

**Fixed.**

**Found by** an outside test of the fixes to donors.

**How it showed.** The data folder was moved onto the drive with the slices, or copied together with them. The donor counted, but took no copies and was no witness.

**Cause.** [The fix for stray slices](drive-lost-mid-fetch-ends-drive-check.md) took slices on the data folder's disk to mean an absent drive, whatever their path.

**Fix.** The drive is there if the slices are on what is mounted at the noted path. And a donor that starts with slices outside that path forgets the drive.

**Cost.** An owner who has moved the slices into the very mount point, or before this version had noted its path, must still delete `donor/slices-on-own-drive`.

**Test.** `TestADonorWhoseFoldersHaveMovedOntoOneDiskExpectsNoDrive`.
