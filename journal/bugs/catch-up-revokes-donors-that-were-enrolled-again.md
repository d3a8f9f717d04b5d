# `catch-up` revoked the donors that had been enrolled again after a stolen folder

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** After a restore from a backup between the two steps, no donor counted.

**Cause.** A join unites both sides' revocations, and [enrolling again](stolen-folder-bars-present-donors-for-good.md) is the one change that takes any back.

**Fix.** After a theft, a key that was revoked at the fork, and has been enrolled since, stays enrolled.

**Cost.** None.

**Test.** `TestAfterATheftDonorsCanBeEnrolledByTheirIDsAgain`, and the script `catch-up-revokes-donors-that-were-enrolled-again`.
