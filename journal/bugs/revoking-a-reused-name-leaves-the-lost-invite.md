# `invite --revoke bob` succeeds, and an earlier Bob's invite still works

**Open.** The command lists the nameless invites that are not enrolled. Revoke that one by its key, or by its text.

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** `invite bob` had made a second invite, and the revocation ended that one.

**Cause.** [Tags](unenrolled-donor-goes-on-counting-after-a-restore.md) recognise no name on a successor's machine, in a batch, or of an invite that an earlier build made after the backup.

**Fix.** Failing every revocation of a new name while such invites exist was tried. One lost name then made all later revocations fail, on a successor's machine for good.

**Test.** `TestRevokingANameThatASuccessorHasUsedAgainEndsTheEarlierInviteOrFails`, which is expected to fail.
