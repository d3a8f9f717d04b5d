# `leave` deleted the owner's link to a drive, so the next donation filled the wrong disk

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** `donor/slices` was a link. After `leave` it was gone, and a later donation went to the data folder's own disk.

**Cause.** `os.Remove` fails for a folder with files in it, but always removes a link.

**Fix.** `RemoveDonor` removes `donor/slices` and `donor` only if they are folders.

**Cost.** None.

**Test.** `TestRemovingADonorLeavesTheLinkToItsDrive`.
