# Whoever had ever had a seed's key was in the swarm for good

**Fixed.**

**Found by** outside tests of the operator's commands and of security.

**How it showed.** After the guide's whole remedy for a stolen data folder, the thief used the old seed's key to fetch a new model from a banned network.

**Cause.** The list of seeds only grew, and no ban applies to a listed seed.

**Fix.** `kestrel seeds` lists and removes seeds, and a seed's new id takes the place of its old one. `rotate-key --stolen-folder` replaces the signing key, the tracker's and the seed's keys and every named invite.

**Test.** `TestTheThiefOfADataFolderIsLeftNothing`, `TestASeedThatLosesItsKeyLeavesNoOldID`.
