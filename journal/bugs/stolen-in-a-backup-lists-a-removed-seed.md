# `rotate-key --stolen` in an old backup trusts a removed seed again

**Open.** Check `kestrel seeds` afterwards, as the command says, and remove it again.

**Found by** a review of the rules for thefts.

**How it showed.** In a test on folders, the seed was listed again. Donors would delete copies on its proof, though its key may have been stolen. An unenrolled donor and a dismissed publisher return likewise.

**Cause.** Seeds are not in the charter, so the operator's removal cannot be told from a thief's, and the answer to a theft undoes both.

**Fix.** None was built. Keeping the swarm's removals would let a thief ban the operator's real seed for good, or unenrol everybody.

**Test.** `TestTheAnswerToATheftInABackupListsNoRemovedSeed`, which is expected to fail.
