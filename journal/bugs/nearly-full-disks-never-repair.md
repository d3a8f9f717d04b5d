# Where nobody is enrolled and the disks are nearly full, a dead donor's slices sometimes stay at two copies

**Open.**

**Found by** an outside test of the last fixes.

**How it showed.** With room for 3.14 copies, up to 3 of 202 slices had two copies after 45 s, in 2 runs of 16.

**Cause.** Such a repair has to move another copy, which is [no longer done on strangers' word](untrusted-surplus-blocks-repair.md).

**Fix.** Filling the disks more evenly was tried, and hardly helped.

`TestDeadDonorsSlicesAreCopiedAgain` had this set-up, and failed once. It now trusts its donors, so it no longer checks the default. The script keeps the old set-up.

**Meanwhile.** Enrol your donors, or run `kestrel enrol --everyone` if there are no strangers among them.

**Test.** `TestWhereNobodyIsTrustedRepairsFitOnNearlyFullDisks` and the script of this name in `test/outside`, which are expected to fail.
