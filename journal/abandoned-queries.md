# What an overloaded tracker wastes

**Decision.** A peer tells a tracker that is behind which queries it has stopped waiting for, and the tracker gives those empty answers. This stands. In one run it served 83% of its best, against a bar of 80%.
**That margin is within the noise,** since the old code once gave 81%. The clear gain is that it serves a third more.

## The problem

Offered 50,000 lookups a second on one core, a tracker served [64 to 70% of its best](tracker-tail-latency.md). The kernel then drops most requests.
A peer sends one five times within a query's 5 s, so at a loss of 88% half of them get through only later. A session is a reliable stream, so they do get through, and the tracker drew 16 sources for each.

## Options

| option | verdict |
|---|---|
| Date each query | Not built. The tracker would have to follow each peer's clock through drift and sleep, and an error would fail good lookups. |
| Hold queries back while a packet is unanswered | Not built. They would then need a lucky packet of their own. |
| Wait longer than 5 s | Not built. It would raise the figure, and delay the peers that a node remembers. |
| **Append `Abandon` to the stream** | Chosen. It goes in the packet that is being repeated anyway, and needs no clock. |

A chatter also sent its held-back report the moment that such a tracker answered. That packet was mostly dropped, and the next lookups had only its later repeats to travel in.
By arithmetic, at a loss of 88% a packet that gets through then carries 0.54 lookups that are still awaited, against 0.88 if a lookup goes first. So the report now waits for the next query or heartbeat.

The choice of whom to audit also grew with the overload, since overdue audits pile up, and the sort counted a peer's slices in every comparison. It was 3 to 9% of the tracker's time, and now counts them once.

## Results

    load run -join 80s -for 10s -overload

| lookups offered in a second | 10,000 | 15,000 | 20,000 | 30,000 | 50,000 | share of its best | peers dropped |
|---|---|---|---|---|---|---|---|
| served before | 7,202 | 7,816 | 6,568 | 6,961 | 6,332 | 81% | 0 |
| with `Abandon` and patches of demand | 8,630 | 9,746 | 9,615 | 6,294 | 2,656 | **27%** | 2 |
| and the two later changes, at 827ea37c | 9,118 | 10,408 | 10,107 | 9,311 | 8,638 | 83% | 2 |

Each row is one run, on a virtual machine of 32 cores. During the second, its processors waited 113 s for the host's, against 1 s during each of the others. In its last step the work
that does not depend on the load took two to three times its usual share, so we think that the host took most of the core.

The two peers of the last run were dropped within a minute of overload, so no lease had run out. We think that they moved to TCP, but did not confirm it.
