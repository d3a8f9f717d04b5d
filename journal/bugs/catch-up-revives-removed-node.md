# `catch-up --keep` brought back a seed or a tracker that the other side had removed

**Fixed.**

**Found by** a review of the code, and then shown by a test.

**How it showed.** A seed that was removed because its key was stolen was listed again, and its ban was lifted. So was such a tracker.

**Cause.** Choosing a side dropped all of the other's changes but its revoked invites.

**Fix.** A seed that either side has removed stays removed and banned. A tracker stays removed too, unless it is the last. If the folder cannot tell where the two sides parted, a removed tracker looks like one that the other side never had, and the chosen side's list stands.

**Cost.** `--keep swarm` needs the root key if the folder has removed a tracker.

**Test.** `TestCatchingUpBringsNoRemovedSeedOrTrackerBack`.
