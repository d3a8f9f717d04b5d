# After a restore, `enrol --remove bob` succeeded, and Bob's copies still counted

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** `enrol bob` had made a second invite, and the removal found that one.

**Cause.** A lost name looks like a new one.

**Fix.** The catalogue tags each invite with a hash of its name, under a key that only the folder and its backups have. A restored folder refuses to make a second Bob, and finds the first by his name. A plain hash was rejected, since members could guess names.

Tags do not help a successor, or with a batch or an earlier build's invites. There the folder records which names were first used since, and an unenrolment or a dismissal of one fails, after signing, while a lost invite has that power. That was at first the whole fix, for revocations too. The operator's walk then failed: one lost name made every later revocation fail.

**Cost.** 35 bytes of catalogue for each invite. Where tags do not help, `--revoke` only lists the nameless invites.

**Test.** `TestARestoredFolderRecognisesTheNamesThatItHasLost`, `TestTakingAPowerFromANameThatASuccessorHasUsedAgainDoesNotPassForSuccess`, and the script `unenrolled-donor-goes-on-counting-after-a-restore`.
