# A restored tracker admitted a seed that it knew the swarm had removed

**Fixed.**

**Found by** reading, in an outside test of rivals, rotations and thefts.

**How it showed.** A second seed's key was stolen after the backup, and `seeds --remove` banned it. The restored tracker heard of that ban, and still admitted the key until `catch-up`.

**Cause.** No ban applies to a seed that the node's own catalogue lists.

**Fix.** A rival's ban applies to a seed that the rival has removed. It spares a seed that is listed beside a tracker, and all of them if none would be left. Otherwise a spare's abandoned move, or a thief, would cut off the seed by which the operator's folder hears from the swarm.

**Cost.** A stale folder's `seeds --remove` keeps a second seed out until `catch-up`.

**Test.** `TestATrackerRefusesASeedThatARivalHasRemoved`.
