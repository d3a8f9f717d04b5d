# Where a crowd's upload went: idle chatters, and short windows

**Decision.** In a crowd, trackers asked idle chatters to fetch popular slices and pass them on.
This no longer stands: in [the new scheduler](../scheduler-design.md), neighbours' wishes do that job.

**Problem.** With [the front](pioneer.md) out of the way, `launch-night` is short of upload for five minutes, and everybody is about equally late. The ideal uses every uplink in the swarm, and is just enough.
Each 1% of upload that we leave unused costs the crowd about 3 s. So we counted it all, in a simulation of a fifth of the scenario, from 100 s to 400 s.

| % of all uplink | before | after |
|---|---|---|
| to the crowd | 60 | 67 |
| to chatters of the other models | 13 | 13 |
| to donors and lenders | 1 | 5 |
| idle at chatters of the other models | 13 | 8 |
| idle at others, although asks were waiting for the window | 11 | 3 |
| idle otherwise: newcomers, and slow uplinks that nobody asked | 2 | 4 |

## Chatters lend

We had decided not to put a model on the disk of a volunteer who did not ask for it. That left the largest idle share, so we changed our minds, within limits that a user can be told in a sentence. A chatter
with twice the typical uplink is offered a rush as a donor is. It takes part only while its own chat is not waiting, evicts nothing, and fetches at most a quarter of what it has fetched for itself. `--no-relay` opts out, as it does for errands.

At a tenth of the scenario, p99 excess went from 91 s to 75 s. The price is overfetch, which goes from 1.002 to about 1.03. Bringing in slower chatters too, or letting each fetch more, gained nothing.

## The window and the asks go together

Fast uplinks were 14% idle with asks waiting, because their flights sit in receivers' queues. A longer window cures that, and at first it was a disaster. Simulated at a tenth, seed 1:

| volunteers' window beyond two round trips | p50 excess | p99 excess |
|---|---|---|
| 0.1 s, as it was | 67 | 91 |
| 0.2 s | 30 | 181 |
| 0.35 s | 43 | 271 |
| 0.2 s, with lending, and pipelines that follow the delay that chunks meet | 33 | 60 |
| the same, but the seed keeps 0.1 s | 38 | 59 |

A requester kept a source a quarter of a second ahead of the *idle* round trip. Once the source's window was longer than that, all asks fitted in it, no queue formed in the node, and [the latest no longer went first](latest-first.md).
We had been living at the edge of that cliff. A pipeline is now sized by the delay that its chunks really meet.

The same holds for all asks together. Lateness at 400 s, 97th percentile, at a fifth, seeds 1 and 3:

| window | asked for, in seconds of the downlink | lateness |
|---|---|---|
| 0.2 s | 0.4 | 52, 60 |
| 0.3 s | 0.4 | 78, 80 |
| 0.25 s | 0.48 | 46, 55 |
| 0.3 s | 0.52 | 44, 54 |
| 0.3 s | 0.6 | 44, 61 |
| 0.4 s | 0.72 | 41, 74 |

We took 0.27 s and 0.52, to keep away from the cliff. In the lab, against the first row, on seeds 1 and 2:

| p99 excess | `launch-small` | `cold-tail` | `walled-in` | `bad-night` |
|---|---|---|---|---|
| 0.2 s and 0.4 | 42.0, 35.7 | 13.5, 16.0 | 26.2, 37.0 | 117.8, cut short |
| 0.27 s and 0.52 | 42.0, 34.3 | 15.6, 17.7 | 20.4, 37.2 | 108.0, 75.3 |

Lone misses lost by it, so they keep 0.4. Slow uplinks had never been idle for want of window, and on real links their queue delays the node's own receipts, so they keep 0.1 s. That changed nothing beyond noise on emulated links
(41.0, 33.7; 15.3, 15.0; 21.5, 43.1; 96.1, 72.7 for the table above).

**No gain, within noise or worse:** slower or quadratic ageing; a larger mesh; more or less trading for rare slices; a larger bonus for a spare uplink; and asking idle slow sources beyond the downlink's room.

## What it cost elsewhere

Two changes that were made for `launch-night` (ad484e8) nearly doubled `cold-tail`. p99 excess in the lab, seeds 101 to 103:

| | |
|---|---|
| Any new rush lets a busy donor stake, and a hungry downlink may ask for more as the delay grows | 24.4, 28.1, 32.1 |
| Only a moving front lets it stake (921eead; then 35e9310) | 20.6, 22.4, 24.8; then 26.7, 28.8, 23.7 |
| **And no more for a hungry downlink** | 18.0, 16.2, 17.2 |
| Neither at all (two seeds) | 14.2, 13.3 |

We had meant the extra room as a guard against the cliff. But the delay that it followed includes the downlink's own queue, so it seems to have fed on itself: overfetch rose from 1.027 to 1.04.
The last row was also the best for `launch-small`'s median (5.2 against 7.5, seed 1), but [lost on `launch-night`](following-the-front.md#what-it-cost-and-what-did-not-help).
The feeding had a deeper cause, too: [downlinks believed faster than they were](measuring-links.md#the-capacity).
