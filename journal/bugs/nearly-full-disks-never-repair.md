# Where nobody was enrolled and the disks were nearly full, a dead donor's slices sometimes stayed at two copies

**Fixed.**

**Found by** an outside test of the last fixes.

**How it showed.** With room for 3.14 copies, up to 3 of 202 slices had two copies after 45 s, in 2 runs of 16.

**Cause.** Spare copies, and repairs that could have gone elsewhere, took the last room on the only donors that some other slices could use. Nothing could then be moved, since that is [not done on strangers' word](../whom-to-trust.md).

**Fix.** Where nobody is trusted and the donors lack the room for one more copy of everything, no spare copy is made, and the slices with the fewest places to go are repaired first. In 6,000 drawn swarms every repair then fitted. Room that [restarts have filled](restarts-fill-disks-for-good.md) is another matter.

**Cost.** Such a swarm has fewer fourth copies.

**Test.** `TestWhereNobodyIsTrustedRepairsFitOnNearlyFullDisks`, and `TestDeadDonorsSlicesAreCopiedAgain`, which has the default settings again.
