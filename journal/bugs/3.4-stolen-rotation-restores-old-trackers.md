# `rotate-key --stolen` in a restored folder sent the swarm to a tracker that had been removed

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The backup was from before a tracker was moved. The new charter listed only the old tracker, and every node dropped the live one.

**Cause.** The new charter took its epoch from the swarm's copies, but its trackers from the folder.

**Fix.** It takes the trackers of the newest charter that this machine or any tracker has, since only the root key can have signed that.

**Test.** `TestAStolenKeysRotationKeepsTheRootKeysTrackers`.
