# A revoked donor went on counting if its invite was enrolled

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** Two donors shared an enrolled invite. One was revoked by its id, and both still counted.

**Cause.** [Any enrolled invite admitted a revoked id](revoked-donor-cannot-return-with-a-new-invite.md).

**Fix.** Only one that was enrolled after the revocation does. The revoked key moves to the end of the enrolled list, which shows that.

**Cost.** After `enrol --remove` of the revoked key, any enrolled invite admits it again.

**Test.** `TestAnInviteThatWasEnrolledEarlierDoesNotLetARevokedDonorIn`, and the script `revoked-donor-with-an-enrolled-invite-stays-in`.
