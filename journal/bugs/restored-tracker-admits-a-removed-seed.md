# A restored tracker admitted a seed that it knew the swarm had removed

**Fixed.**

**Found by** reading, in an outside test of rivals, rotations and thefts.

**How it showed.** A second seed's key was stolen after the backup, and `seeds --remove` banned it. The restored tracker heard of that ban, and still admitted the key until `catch-up`.

**Cause.** No ban applies to a seed that the node's own catalogue lists.

**Fix.** A rival's ban applies to a seed that the rival has removed. It spares a seed that is listed beside a tracker, and all of them if the rival lists a new one. Otherwise a spare's abandoned move would cut off the server's own seed. At first the second exception was for when no seed would be left, but an outside test showed that a dead seed defeats that.

**Cost.** A stale folder's `seeds --remove` keeps a second seed out until `catch-up`. If the swarm has both removed a seed and added one, the removed key is still admitted until then.

**Test.** `TestATrackerRefusesASeedThatARivalHasRemoved` and `TestATrackerAdmitsASeedThatARivalsMoveHasReplaced`.
