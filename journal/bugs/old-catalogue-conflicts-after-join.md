# After `catch-up` had joined a backup from before an upgrade, a returning volunteer refused the swarm's catalogue

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The volunteer had a genuine version from between the backup and the restore. A replaced model answered its chat, and the operator's commands refused to sign.

**Cause.** Earlier versions name no ancestors. The joined list went back as far as the folder's, with a gap where the swarm's were unknown, and a catalogue in that gap counted as a conflict.

**Fix.** The list begins where both sides' lists are complete. Anything older is assumed to be an ancestor.

**Test.** `TestAJoinedCatalogueFollowsTheVersionsThatNoSideNames`.
