# A `share` or `init` that failed, because `operator/` was on a drive that was away, replaced the tracker's and the seed's keys

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** With the drive back, `share` said that its tracker was not on the swarm's list.

**Cause.** [A new swarm gets new keys](new-swarm-keeps-stolen-keys.md), and the old ones were set aside before it was known that a swarm could be made.

**Fix.** The operator's folder is made first. And a tracker or a seed whose key is not listed takes back one that was set aside, if the catalogue lists that.

**Test.** `TestASwarmThatWasOnlyAwayKeepsItsNodesKeys`.
