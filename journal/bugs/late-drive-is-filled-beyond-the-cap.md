# A drive that was mounted just after the donor started was filled beyond `disk`

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** A donor that gave 30 MB stored 40 MB, and had fetched about 40 of its 60 slices again.

**Cause.** It offered its room within a second of the mount, but looked for files only every 20 s, so it seemed empty.

**Fix.** The drive counts as back only once its files have been listed and verified.

**Cost.** The donor takes no orders, and is no witness, until it has read the drive.

**Test.** `TestADriveThatComesBackIsCountedBeforeAnythingIsStored`.
