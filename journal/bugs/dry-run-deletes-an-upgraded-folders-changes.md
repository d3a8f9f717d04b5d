# After an upgrade, `catch-up --dry-run` deleted the changes that the folder had followed

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** In a restored backup no library had them, and a revoked invite chatted again.

**Cause.** The first form of [the migration](../only-what-the-operator-accepts.md#folders-of-ed313c81) ran at any command, and deleted the followed catalogue.

**Fix.** It runs only for `--stolen` and `--keep mine`, and keeps that catalogue as one of the swarm's copies.

**Cost.** One file stays.

**Test.** `TestFollowedChangesOutlastADryRunAndARefusedAnswerWhereNoNodeHasThem`, and the script `dry-run-deletes-an-upgraded-folders-changes`.
