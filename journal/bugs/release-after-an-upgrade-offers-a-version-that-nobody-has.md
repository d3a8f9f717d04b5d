# After an upgrade, `release` offered a version that nobody had

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The seed had not run since the upgrade, and chats failed.

**Cause.** [The guard that commands now share with the seed](stale-tracker-has-a-replacement-undone.md) reads a record in which 82c33128 also put staged versions.

**Fix.** A release takes its version off that record, unless donors supply it.

**Cost.** None.

**Test.** `TestAReleaseWaitsAlthoughAnEarlierBuildRecordedTheStagedVersion`, and the script `release-after-an-upgrade-offers-a-version-that-nobody-has`.
