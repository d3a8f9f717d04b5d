# A drive that was mounted after its donor had started was never missed

**Fixed.**

**Found by** an outside test of the fixes to donors.

**How it showed.** The donor filled the drive, and did not notice when it was away later.

**Cause.** It noted its drive only at its start.

**Fix.** It does so each time that it looks for the drive.

**Cost.** It reads one small file each second.

**Test.** `TestADriveThatComesAfterTheStartIsNoted`.
