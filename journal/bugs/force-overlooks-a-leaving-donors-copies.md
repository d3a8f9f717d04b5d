# `--force` deleted last copies, and kept slices that a leaving donor still had

**Fixed.**

**Found by** an outside test of lost data.

**How it showed.** The seed was away, and one donor's `leave` had had to keep its copies. Another was forced to a size that held all its last copies. About 40 slices ended on no disk.

**Cause.** A leaving donor gave no inventory, so its slices looked like last copies too, and the choice among those was blind.

**Fix.** A leaver lists its slices as undecided, and proves them to a forced donor. It is still no anchor. [`--force` needs a proof of each slice](../forced-caps.md).

**Cost.** A leaver may be left with a last copy, and then keeps it until an anchor returns.

**Test.** `TestAForcedCapTakesWhatALeaverHasBeforeALastCopy`.
