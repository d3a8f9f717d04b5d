# Where nobody is enrolled, repair can wait for room beside surplus copies

**Open.**

**Found by** an outside test of the fixes to copies and repair. It is the cost of [not deleting copies on strangers' word](1.8-strangers-have-copies-evicted.md).

**How it showed.** The disks are full of fourth and fifth copies, a donor dies, and some slices stay at two. `status` says `no room`.

**Cause.** Until the operator says whom to trust, a copy is deleted only on the word of donors that had the slice before it. A tracker knows that only of the copies that it has seen being made. So surplus stays if it is older than the tracker's last start, or was made by an older Kestrel.

**Fix.** [Needless repairs are undone](restarts-fill-disks-for-good.md) within seconds, so little surplus is left to outlive a tracker. For the rest there is no evidence that tells a real donor from a stranger.

**Meanwhile.** Enrol your donors, or run `kestrel enrol --everyone` if there are no strangers among them. More disk helps too.

**Test.** `TestWhereNobodyIsTrustedOldSurplusMakesWayForARepair`, which is expected to fail.
