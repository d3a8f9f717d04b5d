# An ordinary day was slower than a flash crowd

**Decision.** A chat looked up the slices that it would need next, and dialled one idle donor that held each.
The idea stands, but [a new scheduler](../scheduler-design.md) replaced this code.

**Problem.** `tight-repair` and `donor-exodus` have bars only on repair, so we had hardly looked at their chats. Their p99 excess was 67 to 104 s against an ideal of 5, which is worse than `launch-night`.
Yet only 60 chatters share 600 donors there, whose uplinks are five times what the chats could use. Every first turn was about equally late, and more so the later it came: 37 s for the first arrivals, 58 s for the last.
That is what a shortage of upload looks like.

**Why.** The simulation gave 10 s, and the difference told us. It has no disk caps, so its donors [joined the rush](lending.md). The lab's are full, and a rush evicts nothing. With staking turned off, the simulation gave 100 s too.

A full donor has one or two of the 300 slices that a chat needs. So it is of no use as a lasting neighbour, and meshes fill up with other chatters, who together upload a third of what they want.
A node did look up the slice that its engine was waiting for, but not if ten neighbours had it, however busy they were.

## Options

Simulated with no staking; p99 excess in seconds, and dials in all, as the mean of seeds 1 and 2.

| | `tight-repair` | `donor-exodus` | dials |
|---|---|---|---|
| As it was | 101 | 42 | 10,700 |
| Ten times the dials for slices that the engine waits for | 95 | 45 | 15,000 |
| New neighbours every 4 s, not 24 | 47 | 26 | 14,500 |
| Every 2 s while the last ones were idle, and twice as many | 27 | 17 | 21,300 |
| Look up the next slices, and dial two idle holders of each | 22 | 14 | 23,300 |
| **The same, and dial one** | 22 | 20 | 18,300 |

More dials for the awaited slice were our first guess. By then it is too late: the downlink needs several slices under way at once. A random new neighbour often has only slices that the chat has already.
Asking for a slice and dialling its holder wastes no dial. We took one holder and three dials a second at most, averaged over 20 s (so some 60 can come in a burst), for the sake of home routers; with 120 turns, `donor-exodus`'s p99 is its second-worst turn and varies by more than those rows differ.
On two fresh seeds, `tight-repair` went from 80 s to 25 s, and `donor-exodus` from 36 s to 29 s. What is left is the first few chats, which nobody can prefetch for.

We did not try letting full donors evict for a rush. It would trade fourth copies for speed, and `tight-repair` has few to spare.

## What it costs in a crowd

There nobody is idle, and every lookup is wasted: half as many again in `launch-small`. So lookups now have to be earned by the dials that they lead to, beyond a trickle, which leaves 15% more than before.
Simulated p99 excess, without tapping and with: `launch-small` 35.4 and 33.4; `cold-tail` 10.4 and 10.7; `walled-in` 16.2 and 16.0; half of `bad-night`, without its events, 51.4 and 51.5; `real-routing`, one seed, 83 and 86. All are within noise.

In the lab, on seed 101, `tight-repair` went from 66.6 s to 18.1, and `donor-exodus` from 103.9 (at 921eead) to 51.3. [first-benchmarks.md](first-benchmarks.md) has the later runs.
