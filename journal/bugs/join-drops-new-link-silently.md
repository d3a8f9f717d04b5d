# `join` threw a moved swarm's new link away if the host was off

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** It said "Joined", and every later fetch failed.

**Cause.** An invite whose epoch no tracker had confirmed was ignored.

**Fix.** Its addresses are added to the saved invite. See [the related bug](restored-share-strands-friends.md).

**Test.** `TestANewAddressIsKeptWhileTheHostIsOff`.
