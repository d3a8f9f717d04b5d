# One chat's look for its slices could make a small cache seem full to another

**Fixed.**

**Found by** `TestChatsTakeTurnsOnASmallDisk`, which failed now and then on busy cores.

**How it showed.** A request for slices that fitted was refused as too many. An engine would then ask for fewer.

**Cause.** A chat pinned its slices before it looked whether they were there. Meanwhile another chat counted that room as taken, and saw no download to wait for.

**Fix.** It looks first, and again once it has pinned them.

**Cost.** One more look at each slice that is present.

**Test.** That test.
