# `enrol --remove NAME` took the old key of a name that had been used again

**Fixed.**

**Found by** reading, in an outside test of the operator's commands.

**How it showed.** After `rotate-key --stolen-folder`, a donor was enrolled again under its old name. In a folder that was restored from before that, and had caught up, `enrol --remove` succeeded, and the donor went on counting.

**Cause.** Only `invite --revoke` checked that a name whose key is revoked may stand for another invite.

**Fix.** The check is in `findInvite`, which both commands use. The error gives the old key, with which that can still be removed.

**Cost.** After a theft, in a swarm with nameless keys, a revoked invite must be removed by its key.

**Test.** `TestRevokingANameThatMayHaveBeenUsedAgainFails`.
