# A donor whose drive was not mounted stored relayed slices in the bare mount point

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** After its warning, one chat left 133 slices on the system's disk, and the tracker counted each.

**Cause.** Orders, mirrors and replacements looked for the drive, but relaying asked only whether the store had room.

**Fix.** [Relayed slices stay in memory](only-donor-keeps-other-models.md) while the drive is away.

**Cost.** None.

**Test.** `TestADriveThatComesBackIsCountedBeforeAnythingIsStored`.
