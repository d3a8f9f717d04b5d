# Orders for slices that nobody could supply barred their donors from all other repair

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** A repair whose bound was 45 s stood still for a minute at a time.

**Cause.** A donor that was late with any repair got no other, and the slice then went to the next donor.

**Fix.** A donor is not blamed for a slice that only a seed or a web server has. Such an order keeps its place in that origin's window until it fails, so a dead origin takes up eight orders, and then one. A donor is still passed over while it is late with a slice from a slow volunteer.

**Test.** `TestDonorsThatWaitForADeadWebServerStillRepair`.
