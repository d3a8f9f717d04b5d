# After a restore, `enrol --remove bob` succeeded, and Bob's copies still counted

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** `enrol bob` had made a second invite, and the removal found that one.

**Cause.** A lost name looks like a new one.

**Fix.** The folder records which invites it has taken without tickets, and which names were first used since. Taking a power from such a name fails, after signing, while a lost invite has it. Hashes of names in the catalogue were rejected, since members could guess them.

**Cost.** On a successor's machine such commands fail more often than need be. A folder that an earlier build caught up has no such record.

**Test.** `TestTakingAPowerFromAReusedNameDoesNotPassForSuccess`, and the script `unenrolled-donor-goes-on-counting-after-a-restore`.
