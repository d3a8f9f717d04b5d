# A donor whose folder of slices was deleted took it for an absent drive, and never filled again

**Fixed.**

**Found by** an outside test of [the fix for drives that are mounted late](drive-mounted-after-the-start-is-never-noted.md), which caused it.

**How it showed.** After `rm -r donor/slices` under a running donor, it took no copies, even after a restart.

**Cause.** A folder that could not be looked at counted as being on another disk, and was noted as a drive.

**Fix.** A drive is noted only if both folders are there, on different file systems.

**Cost.** There is none.

**Test.** `TestADeletedFolderOfSlicesIsNotTakenForADrive`.
