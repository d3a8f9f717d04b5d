# `invite --revoke bob` succeeds, and an earlier Bob's invite from a lost batch still works

**Open.** Only for an invite whose ticket the folder lacks, and that is in a batch or was made by an earlier build. The command says that there are nameless invites. Revoke that one by its key, or by its text.

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** On a successor's machine, `invite bob` had made a second invite, and the revocation ended that one.

**Cause.** [Tags](unenrolled-donor-goes-on-counting-after-a-restore.md) need a secret, which a successor lacked. A batch has no tags, and an earlier build made none.

**Fix.** The successor's case is fixed. The catalogue carries the tags' secret, encrypted to the successor's key, and the invites of an earlier build get their tags when it first does so. A successor then revokes by name, and cannot make a second Bob. For the rest:

| option | why not |
|---|---|
| Fail every revocation of a new name while such invites exist. | Tried. One lost name then made all later revocations fail, for good. |
| Tag each invite of a batch. | A batch is there so that the catalogue does not grow with its donors. |
| Tags with no secret. | Every member could test who is invited. |

**Cost.** 110 bytes in the catalogue. Whoever has been named a successor can test a guessed name against the tags, even after the appointment has ended. The secret gives no other power: it signs nothing, and makes no invite.

**Test.** `TestASuccessorRecognisesTheNamesOfEarlierInvites`. `TestRevokingANameFromALostBatchEndsTheEarlierInviteOrFails` is expected to fail.
