# After `chown -R`, a ban sent out a replacement that nobody had

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** With the seed down, chats failed beside three donors with the earlier version.

**Cause.** [The guard that commands now share with the seed](stale-tracker-has-a-replacement-undone.md) held nothing back that had come with a copy of the folder.

**Fix.** Such a version waits all the same if a tracker that is sure of its catalogue has never heard of it.

**Cost.** None.

**Test.** `TestAReplacementThatCameWithACopyWaitsIfATrackerIsSureToLackIt`, and the script `ban-after-a-chown-sends-a-version-that-nobody-has`.
