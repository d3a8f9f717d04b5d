# The end of a wait

**Decision.** The end of a chat's wait is planned from a forecast of when each source will finish. A reply's stop is dealt to the sources that are fast and idle. A chunk is given to another source only
if it is expected later than the downlink could bring it. This stands. It replaced [the first endgame](#the-first-endgame-770e477), which asked twice whenever little work was left.

Figures are simulated unless they say otherwise, without a usage profile, and each is one run. *A stop* is the mean time, in ms, that a first turn's reply waits at one, beyond the downlink's time for the missing bytes.
We tuned on three swarms that take about 10 s each to simulate:

- *fibre* is `draw-swarm --flat 407` cut to 4 layers;
- *day* is 409 cut to 2 layers and 8 chatters, with a seed of 1 Gbit/s;
- *crowd* is `real-launch` cut to 4 layers and 22 chatters.

## The problem

The bytes of a stop are in the floor, so only an idle or a wasted downlink counts. It must idle for one round trip, which is 30 to 50 ms to a fast source here. It need not idle again,
provided that the sources which finish last can fill it. A stop cost 87, 97 and 151 ms in the three swarms, and a reply of `flagship` has 500 to 1,000 stops.

We printed every ask and every batch of some stops, and saw four things.

1. **Most second asks were for chunks that were on time.** The sources shared the downlink, so each seemed slow, and the copy then shared it too. Duplicates took 31 to 37 ms of a stop, and 22 to 28 s of `real-launch`'s slowest turns.
2. **The endgame was hiding bad first asks.** Without it a stop in *day* cost 187 ms. A slow source could be given chunks that were due 0.1 to 0.2 s after the downlink would have finished.
3. **A source's measured rate was its share of our downlink,** and said little of what it could do.
4. **An ask waited behind our own uploads** to the same peer, for up to 0.2 s.

## The design

A *lane* (`lane.go`) forecasts one source. Its *pace* ignores samples in which the source had an equal share of the downlink. The forecast errs on the late side for slow and busy sources,
because an early source gains nothing and a late one costs its whole delay. A stop of up to about 1.3 s is dealt out by the lanes. So stops use few, good sources, and prompts use all the others.

The endgame then weighs gain against cost. The gain is how much sooner another source would deliver the last chunk, and there is none once the downlink is the limit. The cost was 0.05 s, and 0.1 s more at a fully loaded source, in the trials below. It is now [the price of any guess](guessing.md#one-rule-for-drafts-and-the-endgame-too).
A chunk that is not yet under way is moved, and not asked for twice.

| a stop, and its duplicates, in ms | fibre | day | crowd |
|---|--:|--:|--:|
| before | 87, 31 | 97, 32 | 151, 37 |
| first draft of the lanes | 67, 17 | 75, 19 | 143, 33 |
| after two rounds of varying many settings at once (A) | 48, 2 | 70, 7 | 139, 4 |
| A, with every sample counted in the pace | 60, 5 | 77, 11 | 154, 8 |
| A, with the source's word in place of a measured pace | 57, 4 | 72, 6 | 167, 9 |
| A, with no endgame | 52, 0 | 101, 1 | 140, 3 |
| A, with a reply's batches at 15% of the usual size, and not 40% | 48, 1 | 76, 6 | 142, 3 |
| A, with no guesses by any chatter | 42, 1 | 59, 6 | 133, 4 |
| A, with 0.15 s allowed for a full load, and three terms fewer (B, 380b3768) | 46, 2 | 68, 6 | 140, 6 |
| B, with no regard to how overdue a batch is | 52, 1 | 76, 4 | 146, 5 |
| B, always asking twice and never moving | 49, 2 | 70, 11 | 139, 8 |
| B, with no price on a loaded source | 47, 2 | 72, 5 | 137, 8 |
| B, with an endgame of 1.3 s, and not 0.4 | 51, 2 | 73, 6 | 137, 6 |
| B, and an overtaken source's pace is lowered | 47, 1 | 70, 7 | |
| **B, and a source with uplink for several downlinks gets most of a stop (892580f3)** | **44, 1** | **72, 6** | |

The last row took a tenth of `flagship` (seed 103) from 56 ms to 51. Dealing whole stops, and not only their last 0.3 s, took the first draft from 70 to 60 on the whole of swarm 407.
In the two rounds of 16 runs, these changed the first turns' mean excess on fibre most: avoiding peers that we are uploading to (−13%), allowing time for a source's load (−12%), and for a chunk and a half (−8%).

**Wrong guesses.**

- *That watching more closely would help.* Planning every 20 ms, and not every 60, lost 8% on fibre. A stop lasts three or four round trips, so the first choice of sources is nearly everything.
- *That sources should be used in proportion to their rates.* Once the downlink is covered, each further source only adds a chance of being late.
- *That a guess could fill the idle round trip.* We asked fast, idle sources for the best guess, with one round trip and 20 ms of it in flight. Stops went from 46 to 51 ms on fibre and from 61 to 77 on *day*, and `lone-reply` doubled with a like setting.
  A guess gains only its chance of being right, and loses all that misses the gap.

## The named scenarios

| p99 excess, s | seeds | 9144a3cb | before | with lanes, and [the forecast's fix](guessing.md#wrong-guesses) |
|---|---|--:|--:|--:|
| `flagship` | 101 | 261 | 158 | 135 |
| `real-launch` | 101 | 315 | 231 | 205 |
| `real-day` | 101 to 103, summed | 266 | 56 | 42, where the ideal swarm has 43 |
| `donor-exodus` | 101 | 87 | 81 | 64 |
| `cold-tail`; `walled-in` | 101 to 103, summed | 18.3; 74 | | 17.2; 72 |
| `lone-reply`; `home-links` | 101 to 103, summed | 148; 226 | | 150; 231 |

At e5695c52, which has other changes too, `donor-exodus` gave 115, 53 and 56 s on seeds 101 to 103, where 9144a3cb has 87, 63 and 44. Seed 101 loses it in prompts, at busy holders, while the seed is away. We did not find which change did that.

## Why `flagship` still waits

[A third pass](a-replys-stops.md#a-third-pass) has later figures.

A chat there loses 35 to 65 s in stops, of which round trips are 25 to 45. It loses 50 to 75 s more between 300 s and 850 s, when the seed's uplink is full.
The reports show no peak, because half of all uplink is behind NAT and idle. In a tenth of that swarm, 84% of what the seed then sends is slices for which the receiver knows under 300 Mbit/s of other holders.
Over half goes to chatters behind symmetric NAT. The ideal swarm lets any uplink serve any slice, and so has no such limit.

| trial | p99 / mean excess, s |
|---|---|
| the whole swarm, seed 101, at 9c4d5689 | 135 / 97 |
| The urgency expects a stop to cost 0.06 s less, and `SpreaderS=2`. | 130 / 96. The first of these alone took `real-launch`'s worst turn from 205 to 208. |
| That smaller cost, and *banking*: a prompt's guesses are priced at the share of the downlink that awaited bytes use, and not at 0.8. | 129 / 90. Chats behind symmetric NAT gained little, and a dialable one fetched 45 s of wrong guesses to gain 14. |
| That smaller cost, `SpreaderS=2`, `ScarceS=0.5`, `LeaderS=0` and no curb on liars | 123 / 96 |
| a tenth of the swarm, seeds 101 and 102 | 16.0 / 10.4 and 19.2 / 11.7 |
| A busy source is not asked for a slice that idle ones have. | 16.8 / 10.6 and 18.7 / 11.8 |
| `ClockShare=0.94` | 16.9 / 10.8 and 17.8 / 11.7 |
| An uploader leaves gaps while a more urgent chat is held back. | 15.3 / 10.9 and 16.6 / 12.2 |

Every gap that the seed leaves is lost to all. With the seed's giving way to urgent chats (`YieldShare=0.5`), 892580f3 gave 153 / 119 on the whole swarm. A slightly later build without that gave 137 / 95.
On the two tenths, at fde48511, that setting alone raised the means from 10.5 and 11.5 to 11.9 and 13.6.
It also helps liars. With `--exaggerate 0.2`, four seeds of *crowd* sum to 206 s before the lanes, 214 with them, 240 at 3a87b90d, and 215 there without that setting.

## The lab and the simulation

On *day*, before this change, the lab gave 16.5 s where the simulation gave 8.9. The gap was at the start: a new chatter syncs 16 times, one after another, before its first chunk. It saves its key, the folder's format,
a tracker's address, and the catalogue and the manifest with a spare of each. That took 0.3 s while the disk was quiet, and up to 10 s while other programs wrote to it. The spares and the address could be saved in the background.
With the nodes' folders in memory, 892580f3 gave 7.8 s in the lab. The ideal swarm has 5.2, and the simulation gave 6 to 7 for nearby builds.

The lab's engine makes no drafts, so none of these figures includes them. [Their own page](drafting-ahead.md) has a simulation of what they gain.

## The first endgame (770e477)

We printed the leading chat's state every 48 ms, on large swarm 214. Its downlink was full for 1.3 s of each layer, and then nearly idle for 0.6 to 0.8 s. In that time five sources each owed two to five chunks,
which they were sending in turn with another chat's. About forty other holders had nothing to do. One round trip and one chunk would have taken 0.2 s.

The scheduler already moves a late ask to a quicker source. But a move cancels the first ask, so it must be sure to gain, and it cannot tell which source will be held up. It also waited until the downlink's rate over a second had fallen.

The figures are sums of p99 excess over those without the option, simulated on 15 large swarms, 60 small ones, and two seeds of `cold-tail`. Each row is that change by itself.

| option | large | small | `cold-tail` | more bytes received, on small swarms |
|---|--:|--:|--:|--:|
| Move asks for a gain of 0.08 s, and not 0.2. | 1.00 | 1.01 | 1.03 | 0% |
| Move them eagerly as soon as under 0.5 s of work is left. | 0.96 | 1.01 | 0.96 | 0% |
| Ask twice when under 0.3 s of awaited chunks is left. | 0.96 | 1.08 | 1.07 | 7% |
| Ask twice when under 0.25 s of any work is left. | 0.88 | 1.02 | 0.90 | 4% |
| **The same at 0.15 s.** | **0.88** | **1.01** | **0.85** | **2%** |
| The same at 0.1 s. | 0.90 | 1.00 | 0.92 | 1% |
| At 0.15 s, with the second ask in the lowest class. | 0.91 | 1.00 | 0.91 | 1% |
| At 0.15 s, and moving eagerly as well. | 0.88 | 1.00 | 0.83 | 2% |

`launch-small` did not change in any row but the third, because its downlinks always have prefetching to do. Asking only sources that report a low load saved 1% of the bytes and no time.

*A wrong guess:* that a duplicate is free whenever the awaited chunks cannot fill the downlink. A chat that follows another has prefetching under way, and duplicates displaced that. The mean excess rose by 11%. All standing asks must count.

*A fault of the first draft:* a chunk that had been asked of two sources could not be moved again. When both died, a turn waited 83 s or failed. Now a silent source loses its ask whether or not another has it too.
Its silence also counts against it when the other answers first, or the endgame would hide a dead source, and it would be asked again for every layer.
