# A slightly lower `disk` deleted a withdrawn model's last copies before its spare ones

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** A donor had 122 slices of the model, and another had 73 of those. It deleted 25, of which 9 or 10 were last copies.

**Cause.** For its owner's limits a donor deleted retired slices in the order of a list, and asked nobody.

**Fix.** It is [that for the headroom](publish-deletes-withdrawn-last-copies.md), with the same cost.

**Test.** `TestTheOwnersLimitsTakeARetiredModelsSpareCopiesAndThenListedOnes`.
