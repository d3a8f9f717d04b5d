# `init` kept a tracker's earlier key if the seed's key was missing

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** In a data folder that had only `tracker/identity.key`, the new swarm listed that key, although the guide promises new ones.

**Cause.** Without a saved catalogue, only the seed's key was taken to show an earlier swarm.

**Fix.** A tracker keeps its key only if its saved catalogue shows that it serves somebody else's swarm. The old key is set aside, and not deleted.

**Test.** `TestANewSwarmTakesNoTrackersKeyFromABackup`.
