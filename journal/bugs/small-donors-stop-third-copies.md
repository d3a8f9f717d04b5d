# Two small donors in other networks kept a swarm that was all in one at two copies

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** After a death, 68 of 90 slices stayed on two disks for good, beside three empty donors in the first network.

**Cause.** Once donors span three networks, a third copy in one does not count, and none was made even if there was nowhere else for it.

**Fix.** A slice that is on fewer than three disks gets such a copy if no other network has room, and none is being made there. It still does not count, so `status` goes on asking for disk elsewhere.

**Cost.** Where nobody is trusted, that copy keeps its room after the slice has got one that counts.

**Test.** `TestASliceIsKeptOnThreeDisksEvenIfOnlyOneNetworkHasRoom`.
