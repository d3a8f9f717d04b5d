# `leave` reported success when the drive with the slices went while it ran

**Fixed.**

**Found by** an outside test of the fixes to donors.

**How it showed.** It thanked the owner, while 69 of 92 slices were only on that drive.

**Cause.** It [looked for the drive](leave-without-its-drive.md) only at its start.

**Fix.** It looks again after it has listed what is left, and before it deletes the donor's files.

**Cost.** There is none.

**Test.** `TestADonorWhoseDriveHasGoneIsRemovedOnlyByForce`.
