# Repair time: notice sooner, and choose the donor by whom it can reach

**Decision.** A donor that is 3 s late with a heartbeat stops counting, its slices go to idle donors that can reach their holders, and dialable donors keep room for such repairs. This stands.

**The problem.** Every repair must end within 90 s. The lab times a death until all slices that had three copies have three at once, so deaths that overlap
are charged with each other's repairs. With one every 40 s, a repair has to be well under 40 s for the chain to break.

The figures are from small copies of the scenarios: `tight-repair` and `donor-exodus` with 80 donors, 8 talkers and 8 layers (2,003 slices), and the events moved closer
together (single deaths at 10, 60 and 110 s, and one more by churn at 40 s). Each ran once, on a busy machine. A survivor has more to send in them than at full size.
The full-size runs are in [first-benchmarks.md](archive/first-benchmarks.md).

| `tight-repair`, small | seconds to repair each of the four deaths |
|---|---|
| first version | 131, 101, 81, 31 |
| the same placement, with the second chunk scheduler | 97, 68, 47, 29 |
| with the changes below (4fcafd3) | 29, 47, 27, 38 |

A log of orders and fetches from the second run showed where the time went.

- **10 to 15 s passed before anything was ordered.** A donor that is 3 s late with a heartbeat now stops counting, though its stream is kept for the full 15 s. A false
  alarm costs some spare copies. If over a third are late together, or the tracker itself has stalled, it waits.
- **Donors got four repairs at once**, because the draw favoured fast uplinks, which are no help in fetching. And the draw ignored whether a donor behind NAT could reach
  both holders. A repair now goes to an idle donor that can.
- **Evictions failed** when a donor could not punch through to a witness. The planner now looks first for evictions that need no punch.
- **A second order after 30 s did not help the slowest slice**: it drew on the same holders, and ended 19 s after the first. The patience is now 40 s.

We changed all four together, so we cannot say how much each gave.

In the small `donor-exodus`, a fifth of the donors dying at once took 51 s before and 61 s after, and a fifth cut off for 45 s took 45 and 40 s. The deaths while the
seed was away took no slice below three. In the first of the two runs some slice was without a live donor for a time, while the seed was up.

## At full size: the room was in the wrong places

`tight-repair` with seed 101 then took 109 s once. We logged every order and fetch on seeds 1 to 3, whose longest repairs were 59, 81 and 65 s, and on seed 4. Half of all slices
had their copy 4 s after the tracker missed it. The slow ones were of three kinds.

- **A donor behind NAT could not get to the faster holder**, and drew the whole slice from a 10 Mbit/s uplink: 18 to 33 s. A model's first spread had eaten into the reserves, and
  the draw favoured room. Now the first spread spares the reserves, and if any holder is behind NAT a repair goes to a donor that can be dialled.
- **Orders waited 20 to 28 s.** Repairs used the reserves up and nothing restored them, until the only room was on a few newcomers. Those were busy and not full, so nothing
  was evicted. Now surplus copies make way until half of the dialable donors have room for a slice, and also whenever repairs queue.
- **An extra copy was on its way**, behind every chat, and the tracker counted on it: 25 s, and it could have been 60. It no longer does.

We compared on seed 4 with `per_hour: 0.5`, where 90 donors die in 15 minutes and most repairs overlap. Each ran once. A slice is timed from when the tracker missed the copy.

| | a slice: p90, p99, worst | a death: median, worst |
|---|---|---|
| before (caf3a02) | 14, 26, 40 s | 94, 309 s |
| the first change, and reserves restored on a third of the dialable donors (40d590a) | 7, 12, 26 s | 31, 140 s |
| **all of them** (d98deb7) | 6, 12, 35 s | 27, 135 s |

The second step is within the noise; we kept it for the cases that its tests show. The 35 s was a slice that lost two holders in 6 s, and had only a busy 10 Mbit/s uplink left.
The price is in headroom: 3,400 surplus copies were evicted, where before none were, and 6,200 made instead of 3,800. We had suspected the chunk scheduler, which needed no change.

    bin/kestrel-lab run scenarios/tight-repair.yaml --seed 101 --out out/tight

At f4f7f67, each on an 8-core virtual machine, the longest repairs for seeds 101, 102 and 103 were **36, 45 and 33 s**. In `donor-exodus` with seed 101 it was **51 s**, from 144.
No turn failed or was wrong. The [30 days of churn](placement-policy.md) gave the same figures as before, in all 20 seeds.

## A liar that was too small to notice

A sudden claim was 256 slices. In a scenario with small models, a donor that claimed everything counted until its first regular audit, and held up a repair for 86 s. A donor is
now also audited at once when a quarter of its holdings appear without an order.

## Disks that are full of retired versions

The storm's last repair took 19 to 28 s of its 30. We blamed the origin's window, which plays no part, since the seed is dead. A log of each round of planning showed these causes instead:

- A donor asked anchors one at a time, and each dead one held up all its fetches for 8 s. One that takes over a second is now asked again later.
- It dialled up to a dozen anchors for a few kilobytes. It now asks about 16 slices at once, if they are small.
- Hundreds of repairs waited while a few surplus copies were evicted.
- A donor whose eviction failed for want of a witness got no repair for 3 s.

With all four changed together, a shortened storm with 20 retired versions took 11.4 s, and 18.7 s without, once each.

That was not enough. Seed 270334 then missed the bound at e0ac4938, with a dozen slices short beside 270 surplus copies. By the record of deletions, failed evictions had sent the repairs to retired room that was probably all last copies.
A donor whose repairs have waited 2 s for room is now given evictions too, and stops waiting for an anchor when the room comes. With the evictions, two shortened storms took 17 s each. The whole storm has not been run since.

## On slow uplinks

These are single runs of the real programs on slow uplinks, which `max-upload` stood in for. One donor of eight was killed, with the seed away, and six chatters kept the busy uplinks full.
B is taken as an even split of each slice between its two holders.

| uplinks | slices | B | T by the formula | measured |
|---|---|---|---|---|
| 2 Mbit/s, idle | 26 of 1 MB | 9 MB | 46 s | 41 s |
| 1 Mbit/s, idle | 2 of 6 MB | 6 MB | 58 s | 60 s |
| 2 Mbit/s, busy | 24 of 1 MB | 8.5 MB | 146 s | 146 s |
| 2 Mbit/s, busy | 26 of 1 MB | 9.5 MB | 162 s | 167 s |
| 2 Mbit/s, busy | 3 of 6 MB | 9 MB | 154 s | 146 s |

Three later runs, in which one donor of three died and B was 8.5 MB at 2 Mbit/s, took 46 s when idle, against 44 s, and 145 and 147 s when busy, against 146 s.
So the formula has no slack on such links: a run can take up to 5% longer than it gives for an even split.
