# On disks that were full to the headroom, a `publish` deleted a withdrawn model's last copies

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** Each donor saved the new manifest, was then below its headroom, and deleted retired slices. About 40 of 101 lost every copy.

**Cause.** For its owner's limits a donor deleted retired slices first, and asked nobody. That mattered more once [orders took them down to one copy](lying-tracker-displaces-withdrawn-model.md).

**Fix.** The owner's limits now take a retired slice as an order does, on a witness's word. When only last copies are left, the donor sheds listed slices that have another copy.
The last copies stay until their week is over, the operator runs `discard`, or the owner gives `--force`.

**Cost.** A donor can stay over its cap or its headroom for that week, and `kestrel config` says so. Retired slices used to go at once, and now go only as fast as their witnesses read them.
Listed slices wait until the donor has asked about every retired one, which takes minutes if it has thousands of last copies.

**Test.** `TestTheOwnersLimitsTakeARetiredModelsSpareCopiesAndThenListedOnes`. `TestALoweredCapSparesListedSlicesWhileARetiredModelHasSpareCopies` guards the order.
