# Repair time: notice sooner, and choose the donor by whom it can reach

**The problem.** Every repair must end within 90 s. The lab times a death until all slices that had three copies have three at once, so deaths that overlap
are charged with each other's repairs. With one every 40 s, a repair has to be well under 40 s for the chain to break.

The figures are from small copies of the scenarios: `tight-repair` and `donor-exodus` with 80 donors, 8 talkers and 8 layers (2,003 slices), and the events moved closer
together (single deaths at 10, 60 and 110 s, and one more by churn at 40 s). Each ran once, on a busy machine. A survivor has more to send in them than at full size.
The full-size runs are in [docs/benchmarks.md](../docs/benchmarks.md).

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

## A liar that was too small to notice

A sudden claim was 256 slices. In a scenario with small models, a donor that claimed everything counted until its first regular audit, and held up a repair for 86 s. A donor is
now also audited at once when a quarter of its holdings appear without an order.
