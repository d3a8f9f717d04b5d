# A lowered `disk` deleted third copies, and kept files that the donor's own import doubled

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** About 50 slices of another model fell to two copies, beside 60 files whose deletion would have cost the swarm nothing.

**Cause.** The order knew only of other holders.

**Fix.** [The order of deletion](../order-of-deletion.md) takes such doubles first. They still need a proof.

**Cost.** None. A tracker still cannot see a double, so none makes way for a repair.

**Test.** `TestALoweredCapTakesTheDoublesOfAnImportFirst`, and the script of this name.
