# After a killed `rotate-key --stolen-folder`, the invites could not be made again under their names

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The next run said that it had finished the work, but `enrol alice` was refused for good.

**Cause.** The revoked tickets are deleted after the catalogue is saved, and finishing the command only put the nodes' keys in place.

**Fix.** It deletes those tickets too. The operator's own ticket is now [saved first](killed-command-leaves-keys.md).

**Test.** `TestFinishingAKilledReplacementOfKeysFreesTheInvitesNames`.
