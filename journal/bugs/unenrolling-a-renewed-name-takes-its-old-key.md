# `enrol --remove NAME` took the old key of a name that had been used again

**Fixed.**

**Found by** reading, in an outside test of the operator's commands.

**How it showed.** After `rotate-key --stolen-folder`, a donor was enrolled again under its old name. In a folder that was restored from before that, and had caught up, `enrol --remove` succeeded, and the donor went on counting.

**Cause.** Only `invite --revoke` checked that a name whose key is revoked may stand for another invite.

**Fix.** The check is in `findInvite`, which both commands use. The error gives the old key, with which that can still be removed.

At first that refused any revoked name after a theft, if some key was nameless. But `--stolen-folder` replaces every seed. So a name is now taken at its word if the history shows its key as valid beside one of today's seeds.

**Cost.** If there has been a theft, some key is nameless, and since an invite's revocation every seed has been replaced or 256 changes have been made, that invite must be removed by its key.

**Test.** `TestRevokingANameThatMayHaveBeenUsedAgainFails` and `TestAfterATheftARevokedInviteCanBeRemovedByItsName`.
