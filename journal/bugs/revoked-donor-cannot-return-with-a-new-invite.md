# A donor that was revoked by its id could not return with a new invite

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** It was enrolled again by name, as the guide says, and never counted.

**Cause.** [Its id was refused](revoked-present-donor-stays-in.md) whatever its invite.

**Fix.** An enrolled invite admits it.

**Cost.** None.

**Test.** `TestADonorThatAnEarlierBuildRevokedIsOutUntilItHasAnEnrolledInvite`, and the script `revoked-donor-cannot-return-with-a-new-invite`.
