# After an upgrade, `catch-up` undid a `publish`, or revived a withdrawn version

**Fixed.** No release had it.

**Found by** 1,500 random forks, each judged by a model of what its two sides had published and withdrawn.

**How it showed.** The backup had been signed by 9144a3cb. If a model had been withdrawn before the backup, and one side had published it again since, the join withdrew it again.
If that build had withdrawn a name after the backup, the name's earlier versions counted as replaced, so a conversation could go on fetching them.

**Cause.** That build [names no retired versions](../retired-versions.md). Both sides were given a list, but the catalogue at which they had parted was not, so every old withdrawal looked new. And the swarm's list was made only of what that catalogue listed.

**Fix.** The join makes both lists from the folder's history.

**What is left.** If 9144a3cb withdrew a name, and then gave it back to an earlier version and replaced that, the version counts as withdrawn and not as replaced. That was 1 fork of 1,500.

**Test.** `TestAJoinKeepsWhatWasPublishedAgainSinceAnEarlierBuildWithdrewIt`, `TestAJoinWithdrawsTheReplacedVersionsOfANameThatAnEarlierBuildWithdrew`.
