# A suspended `release --when-ready` offered a name that had since been withdrawn

**Fixed.**

**Found by** an outside test of upgrades.

**How it showed.** It went on, and succeeded.

**Cause.** It compared only the released version, which was none before and after.

**Fix.** It also compares the name's retired versions. That is not done under the lock, so a moment remains.

**Cost.** None.

**Test.** `TestAWaitingReleaseNoticesAWithdrawalThatItSleptThrough`, and the script `suspended-release-undoes-a-withdrawal`.
