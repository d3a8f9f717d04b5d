# `--force` deleted last copies because the tracker still named a dead donor

**Fixed.**

**Found by** a second outside test of the fixes to donors' deletions.

**How it showed.** About 55 of 110 last copies went, just after the only other holder had died.

**Cause.** A listed slice's donors were taken from the tracker's answer.

**Fix.** Each donor that is named must itself say that it keeps the slice.

**Cost.** One question to each.

**Test.** `TestAForcedCapReliesOnlyOnDonorsThatAnswer`, and the script of this name.
