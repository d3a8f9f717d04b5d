# `enrol --remove` on a revoked donor succeeded, but could leave it on the list

**Fixed.**

**Found by** an outside check of the last fixes.

**How it showed.** The operator removed a revoked id, and then an invite that was enrolled before it. The id was still listed, and `enrol --everyone` was refused.
Two leads with the same cause showed in a test. An id that was removed first and revoked afterwards was let in by any enrolled invite. And enrolling the invite that a revoked donor already had let it in, as a trusted donor.

**Cause.** [The id's place among the enrolled keys](unenrolling-lets-a-revoked-donor-back.md) said which invites could let it in again. So one list had two jobs.

**Fix.** The catalogue has `generations`. Each revocation of a donor takes the next number, and each invite takes the number that is current when it is made. A revoked id needs an enrolled invite whose number is at least its own. A join lowers each side's invites below the revocations that it lacked. That alone shut out a donor who had returned on one side, so the join also records which donors each lowered invite had let in.
A revocation that an earlier build stored is still read by the order, and gets a number before any key is enrolled by name or removed.

Listing the invites that each revocation covers was rejected, since that grows with their product. So was having a revoked donor take a new id, since one of 82c33128 would never return by the guide's steps.

**Cost.** Each later invite adds about 21 bytes to the catalogue. An invite that was made before the revocation no longer lets the donor in, even if it is enrolled afterwards.

**Test.** `TestOnlyAnInviteThatWasMadeSinceLetsARevokedDonorIn`, `TestNoInviteOfOneBranchLetsInADonorThatTheOtherHasRevoked`, `TestNoChangeOfEnrolmentUndoesAnEarlierBuildsRevocation`, and the scripts `removed-revoked-donor-stays-enrolled`, `catch-up-shuts-out-a-donor-that-had-returned` and `enrolling-its-invite-undoes-an-earlier-revocation`.
