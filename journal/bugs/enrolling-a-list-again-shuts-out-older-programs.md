# Enrolling a list of 130 again made every later invite useless to older programs

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** The 131st name got an invite of a batch.

**Cause.** Names that were enrolled already, and revoked ones, were counted too.

**Fix.** Only valid enrolments and new names count.

**Cost.** None.

**Test.** `TestEnrollingAListAgainMakesNoBatch`, and the script `enrolling-a-list-again-shuts-out-older-programs`.
