# The uplink is one queue, which drains only as the link does

**Decision.** Each batch in the transport reserves the rate at which its connection may go. The scheduler releases another when those
reservations leave room, and the released batches share the link unless one overtakes. This stands. It replaced the upload clock, a seed's gaps
for a leader, and giving way to a rare miss.

## The problem

On real packets, p99 excess was twice what the simulation foretold. The clock released batches at 0.98 of the governor's rate, which is
4 to 5% above what weights get. The difference piled up in the transport, which shared the link equally and so lost the order of deadlines.

## Options

`flat-half` on virtual packets, p99 and mean excess in seconds. One run moves by about 2 s of p99.

| | seed 171 | seed 172 |
|---|--:|--:|
| the clock (56a64e4b) | 34.4, 15.7 | 41.1, 18.5 |
| the clock, stopped while the writers can fill the link; with allowances by debt | 21.9, 10.4 | 30.6, 13.3 |
| **reservations and an ordered queue; with [grants](downlink-grants.md)** | **22.1, 10.3** | **26.5, 12.1** |

With the stopped clock the uplinks carried 95% of their rate at the peak, and with the first version of the queue 98 to 99%.

## Released batches share the link

At first the governor served the released batches strictly in turn. In a large simulated crowd that slowed the replies of fast chatters most.

| | in turn | sharing |
|---|--:|--:|
| 500 chatters of `release-night` with a quarter of its layers and times, simulated for 100 s: the tenth worst turn; the mean | 42.9; 10.0 | 30.4; 7.1 |
| `flat-half` on virtual packets, seed 171: p99; the mean | 22.1; 10.3 | 22.4; 10.7 |
| 40 chatters and 20 donors with links of 25 to 625 Mbit/s, on virtual packets: the same | 30.5; 15.3 | 29.0; 15.1 |

These are single runs. Packets show no difference at the sizes that we ran, so the gain rests on the simulation. We did not isolate the cause. The likeliest is that a connection is one
stream, so a node's own asks wait behind a batch that is waiting its turn. Letting every late stop overtake gained nothing, and admitting twice the link's rate lost far more.

A wrong rate no longer matters. Simulated over five seeds, `flat-machines` has a p99 excess of 43.4, 43.7 and 44.2 s when every rate is 5% too low, exact, and 5% too high.
At a4a0ec9d, over six fresh seeds (9881 on), those were 39.5, 39.8 and 40.0 s. The simulation's error is in uplinks only.
On virtual packets, with the rates of both directions 5% too low for the scheduler, `flat-half` had 21.6 s, as it had with them exact. That is one seed, and 5% too high was not run there.

## On kernel links

`flat-machines` at scale 1, with no profile, on 32 cores. The two versions ran alternately, two seeds at a time, and no turn was wrong or failed.
9355fe99 has this queue, in its strict order, and the grants. The machine's host kept more of the old version's runs waiting, with a lag of up to 11 ms.

| seed | 9721 | 9722 | 9723 | 9724 | 9725 | 9726 | ratio of the sums |
|---|--:|--:|--:|--:|--:|--:|--:|
| p99 excess at 56a64e4b, s | 80 | 91 | 138 | 144 | 105 | 105 | |
| at 9355fe99 | 39 | 48 | 70 | 62 | 59 | 67 | 0.52 |
| mean excess at 56a64e4b, s | 36 | 39 | 54 | 60 | 44 | 48 | |
| at 9355fe99 | 20 | 23 | 32 | 33 | 29 | 31 | 0.60 |
| added delay at p95 at 56a64e4b, ms | 67 | 63 | 53 | 52 | 63 | 59 | |
| at 9355fe99 | 42 | 40 | 42 | 40 | 43 | 42 | |

The aims were 0.4, 0.45 and 30 ms. The stopped clock alone had given 0.6 of p99 on two other seeds, so the queue's own gain in waiting is small.
What is left is mostly not the transport's. On virtual packets the uplinks carry 94% weights at the peak, but 3% of those are duplicates and 4% extra copies.
A 2.5 Mbit/s uplink carries 71% weights, 18% acknowledgements and 6% probes.

At 55456c4d, with the relaxed order and five rules fewer, seeds 9741 to 9743 gave a p99 of 53, 57 and 67 s, and means of 26, 25 and 29. With the deaths of `flat-outage` they gave 67, 66 and 78, and 31, 30 and 33.
On those seeds libtorrent finished none of its 48 turns, probably within the scenario's limit of 480 s. We did not keep its logs, and cannot rule out a fault in how we run it, so there is no ratio to claim.

Fast links are about as before, by `scripts/fast-links.sh` on five shared cores. These are medians of three, in Gbit/s, before and after:
5.1 and 4.8 from one seed, 8.4 and 8.5 from four volunteers, 7.1 and 6.3 on a LAN, and 2.2 and 2.1 without TCP. The ranges overlap in each case.

## What failed

The first version was worse than the clock in a crowd, which 35 nodes did not show. These are simulated: `launch-small` at 0.4 of its size, for 60 s.

| | p99 | uplinks that carried needed bytes | duplicates |
|---|--:|--:|--:|
| the clock, with exact rates | 19.5 | 92% | 0.3% |
| the first version | 30.1 | 74% | 4.3% |
| load counted whenever an ask waits for the link | 27.9 | 82% | 2.7% |
| no second batch that keeps its connection's old place | 21.6 | 87% | 0.6% |
| no overtaking by bulk | 21.0 | 88.5% | |
| as it ships, with rates wrong by up to 10% | 20.3 | 89% | 0.5% |

- **Letting any batch overtake one that is 5 s less urgent** made overtaking the norm, since bonuses for spreading differ by more.
  The overtaken batches seemed lost, and were asked for twice. Now only a miss overtakes a chat, and any chat overtakes an extra copy.
- **A connection's last rate is no stand-in for its allowance.** Two writers that share a full link each measure half of it, so they stay two.
  Connections that no governor paces therefore keep a plain clock (`unpaced.go`).
- **A writer at the back that took a whole burst whenever the link was free** cut the first writer to 0.23 of the link where it was allowed 0.4.
  It now gets only the time that has gone unused.
- Reserving only three quarters of the link changed nothing that the simulation could measure.
