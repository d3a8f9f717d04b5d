# Some repairs on older code were late or never ended, and were not explained

**Fixed.** None of it shows any more, though the old records are too thin to prove each cause.

**Found by** runs of [the lab](../lab-instrument.md), and of [the storm](../late-repair.md).

**How it showed.** One repair never ended although there was room, with a fifth of the donors lying and the seed dead. One storm was left with a slice that had no source. Others took 200 s, or 30 to 37 s against a bound of 30.

**Cause.** These are the likeliest causes.

- The repair that never ended: [a liar counted until an audit caught it](../cheap-audits.md), which could take over an hour at the time.
- The slice with no source: [the storm itself killed its last holder](../archive/outside-check-3.md), since it spared those of only one model.
- 200 s: [one swarm had 4 GB to move over slow uplinks, and the other's slices were new](../clock-and-windows.md#other-trials).
- 30 to 37 s: [asks went round among dead holders](../late-repair.md).

**Fix.** Those pages have the fixes. Repair could also stall [behind a new model](7.3-new-model-blocks-repair.md), [behind hopeless orders](7.5-hopeless-orders-bar-donors.md), [behind symmetric NAT](9.1-repair-sticks-behind-symmetric-nat.md), [after a tracker's restart](restart-starves-repair.md) and [on slow uplinks](slow-holders-get-double-orders.md).

**Test.** The lab's scenario `liars-no-seed` has the shape of the first. With seeds 1 to 8, every repair ended, in 10 to 16 s. The storm's trials of repair cover the second and the fourth.
