# A restore with a replaced seed key was not reported as behind

**Fixed.**

**Found by** an outside test that followed the guides.

**How it showed.** A backup from before a move was restored. The tracker took the swarm's catalogue, but neither the log nor `/healthz` said that the folder was behind. By the guide, the operator had then finished.

**Cause.** The seed makes that comparison. The swarm had banned its key, so the tracker sent it no catalogue.

**Fix.** While the trackers refuse a seed, it reads the catalogues that its own machine's tracker has saved.

**Cost.** None is known. A seed on a machine with no tracker still says only that it is banned.

**Test.** `TestASeedWhoseKeyTheSwarmHasBannedHearsThatItsFolderIsBehind`.
