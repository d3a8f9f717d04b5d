# Where nobody is enrolled, repair can wait for room beside surplus copies

**Open.**

**Found by** an outside test of the fixes to copies and repair. It is the cost of [not deleting copies on strangers' word](1.8-strangers-have-copies-evicted.md).

**How it showed.** The disks are full of fourth and fifth copies, a donor dies, and some slices stay at two. `status` says `no room`.

**Cause.** Until the operator says whom to trust, a copy is deleted only on the word of donors that had the slice before it. A tracker knows that only of the copies that it has seen being made. So surplus stays if it was made under an older Kestrel, or before the tracker was added or lost its disk.

It also happens with no surplus, if the only room is on donors that already hold the short slice. Moving another copy to them would mean deleting it on a newcomer's word. With room for 3.14 copies, that stopped 24 of 300 drawn swarms, and one run of `TestDeadDonorsSlicesAreCopiedAgain`, whose operator now trusts every donor. Filling the disks more evenly was tried, and left 20.

**Fix.** [Needless repairs are undone](restarts-fill-disks-for-good.md) when room is needed, and a tracker [saves what it has seen](forgotten-repairs-fill-disks.md). Donors could keep such a record too, which would outlive a tracker's disk; that has not been tried. Of the copies that an older Kestrel made, nobody has any record.

**Meanwhile.** Enrol your donors, or run `kestrel enrol --everyone` if there are no strangers among them. More disk helps too.

**Test.** `TestWhereNobodyIsTrustedOldSurplusMakesWayForARepair` and `TestWhereNobodyIsTrustedRepairsFitOnNearlyFullDisks`, which are expected to fail.
