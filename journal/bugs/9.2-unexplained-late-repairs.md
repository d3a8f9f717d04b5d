# Some repairs on older code were late or never ended, and were not explained

**Open.**

**Found by** runs of [the lab](../lab-instrument.md), and of [the storm](../late-repair.md).

**How it showed.** One repair never ended although there was room, with a fifth of the donors lying and the seed dead. One storm was left with a slice that had no source. Others took 200 s, or 30 to 37 s against a bound of 30.

**Cause.** It is not known, and the records are too thin to replay.

**Fix.** Several ways in which repair could stall have been mended since: [behind a new model](7.3-new-model-blocks-repair.md), [behind hopeless orders](7.5-hopeless-orders-bar-donors.md), [behind symmetric NAT](9.1-repair-sticks-behind-symmetric-nat.md), and [under a tracker that orders nothing](first-tracker-blocks-repair.md). None is proved to be what those runs met.

**Meanwhile.** A tracker warns when a shortfall has not shrunk for a minute, and `kestrel status` gives the cause for each slice.

**Test.** None shows it. The storm's trial of repair would.
