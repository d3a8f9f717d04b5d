# After `rotate-key --stolen-folder`, `enrol --present` could not enrol the same donors again

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With four donors running, it said that none was here.

**Cause.** The remedy revokes every listed key, and cannot tell those that stand for ids from invites whose names are lost. A revoked key could never be enrolled again.

**Fix.** After a theft, `--present` takes such a key back, unless [it was revoked by itself](revoked-present-donor-stays-in.md).

**Cost.** None.

**Test.** `TestAfterATheftDonorsCanBeEnrolledByTheirIDsAgain`, and the script `stolen-folder-bars-present-donors-for-good`.
