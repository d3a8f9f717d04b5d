# On a full disk, the seed announced a replacement that nobody had

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** Every chat failed beside three copies of the earlier version.

**Cause.** If no interim catalogue could be saved, everything went out, in case some of it was a ban.

**Fix.** Everything waits instead, unless the nonce or the charter shows that something was taken away.

**Cost.** Other changes wait too.

**Test.** `TestAReplacementWithoutItsFileWaitsWhenNothingCanBeSaved`, and the script `full-disk-lets-a-fileless-replacement-out`.
