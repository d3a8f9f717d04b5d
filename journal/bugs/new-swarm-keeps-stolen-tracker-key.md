# A new swarm kept the tracker's stolen key if the thief had removed the operator's seed

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With that key the thief got into the new, closed swarm, and could not be banned.

**Cause.** `init` [keeps the key of a tracker that helps another operator](new-swarm-keeps-stolen-keys.md), and told such a tracker by the seeds in its catalogue, which a thief can choose.

**Fix.** It goes by the catalogue's root key. The data folder records in `last-swarm` which swarm its tracker or seed was last run for, and the seed's saved catalogue shows that too.

**Test.** `TestANewSwarmsTrackerHasANewKeyWhateverTheThiefHasSigned`.
