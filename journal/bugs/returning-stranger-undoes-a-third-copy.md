# Where nobody was enrolled, a stranger who came back could have a third real copy deleted, or the only one

**Fixed.**

**Found by** an outside test of the second round of fixes to copies. It is what [that bug's fix](returning-strangers-delete-real-copies.md) leaves.

**How it showed.** A stranger was counted beside two real donors, went away until a third had replaced it, and came back. When a promised copy needed room, slices went down to two real copies. With three names, the stranger had the only real copy deleted.

**Cause.** A repair was undone when the donor that it replaced came back, and nothing tells a stranger from such a donor.

**Fix.** No repair is undone, and [nothing else is evicted](../whom-to-trust.md), until the operator says whom to trust. The tracker no longer keeps the file `arrivals`, which can be deleted.

**Cost.** [Restarts can fill the disks](restarts-fill-disks-for-good.md) of such a swarm again.

**Test.** `TestStrangersWhoComeBackGetNoThirdCopyEvicted` and `TestStrangersWhoComeBackGetNoLastCopyEvicted`.
