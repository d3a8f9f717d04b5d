# A turn on a replaced version could not fetch its lost weights again, although donors had them

**Fixed.**

**Found by** the outside storm.

**How it showed.** The reply came with the notice that some weights could not be saved, and the turn might then fail offline.

**Cause.** The engine fetched lost files again at the priority of a pull, and only a chat may fetch a replaced version.

**Fix.** It asks as a chat does. The notice remains for a disk that cannot take the weights, and for weights that are neither in memory nor with any holder.

**Test.** `TestAReplacedVersionIsFetchedFromItsDonorsButAWithdrawnOneIsNot`.
