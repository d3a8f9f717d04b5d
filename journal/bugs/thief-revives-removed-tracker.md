# A thief of the signing key could make `rotate-key --stolen` list a removed tracker again

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The thief signed under an old charter, and left that charter's catalogue out of its ancestors. It then seemed to have added the tracker.

**Cause.** Charters were merged against the common ancestor, which the thief's list had chosen.

**Fix.** A charter that the folder has had brings nothing new, in `catch-up` too. After a theft, a restored folder merges against nothing older than its backup. The command says so if the trackers have changed.

**Test.** `TestAThiefsAncestorsBringNoTrackerBack`.
