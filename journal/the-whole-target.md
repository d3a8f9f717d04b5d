# What pays at the target's size

**Decision.** A change to the scheduler is judged on the target's first 400 s ([since raised to 600](the-target-to-its-end.md)) and on `launch-night`'s first 250 s. The two disagree, and small swarms foretell neither.
The seed's instant referrals, news of loads, and early relays are deleted, since neither launch needs them. This stands. [Where the time goes](where-the-time-goes.md) has the longest runs.

**The question for borrowed machines.** What is the p99 excess of all of `target` and of all of `release-night`, with and without deaths at the peak, and which changes to the scheduler gain at that size?
One run of the target's first 400 s takes eight cores for a quarter of an hour, so one machine cannot compare a dozen variants. Each run got a machine to itself.

**The next question** was p99 when `target` runs to its end, and [who the slow turns after the peak are](the-second-group.md). Only the second was answered: see [the longest runs](where-the-time-goes.md#the-whole-target-in-simulation).

All figures are seconds of excess, simulated with no profile, one run each. The 200th worst turn is the p99 of 20,000, and at 400 s it is a lower bound. Nearly equal policies differ by 2 to 4 s in it.

## The target's first 400 s, seed 8301

Each row differs from the first of its group only as it says. The simulator changed between groups, so **compare only within one.**

| | worst | 20th | 100th | **200th** | mean |
|---|--:|--:|--:|--:|--:|
| **20d33b70** | 240 | 169 | 99 | **77.8** | 25.2 |
| no free dials of idle holders | 279 | 197 | 104 | 80.5 | 26.3 |
| no early slices | 222 | 170 | 96 | 73.8 | 24.3 |
| without seven others of [the ten rules](the-receivers-rules.md) | 209 | 167 | 104 | 90.0 | 26.9 |
| without those, early slices and standing asks | 296 | 215 | 119 | 95.3 | 22.4 |
| first copies do not overtake | 209 | 162 | 89 | 72.8 | 24.2 |
| [the order of the layers](first-copies.md) | 319 | 225 | 105 | 81.1 | 27.2 |
| [fetching for the reply](first-copies.md) | 160 | 115 | 84 | 72.6 | 24.9 |
| both of those | 156 | 122 | 79 | 70.0 | 24.7 |
| **the same scheduler, on [uplinks that waste nothing](simulation-on-all-cores.md#the-model-of-an-uplink), where short messages pass weights** | 216 | 157 | 83 | **67.3** | 22.1 |
| fetching for the reply, which all the rows below have | 145 | 109 | 77 | 67.3 | 22.0 |
| without the three deleted rules, the record of fast receivers, and free dials for a scarce miss | 147 | 109 | 74 | 65.0 | 19.8 |
| [a trial of the receiver](the-slowest-turns.md), with stops that overtake and a forecast of the bulk's loss | 163 | 108 | 70 | 63.7 | 21.0 |
| that, with one window for standing asks, and no early slices, rare misses or passed chunks | 169 | 117 | 75 | 62.0 | 17.0 |
| **what shipped,** but for `BulkLossShare=0.12` and [the two rules that came back](the-receivers-rules.md#the-second-removal) | 157 | 111 | 80 | **70.3** | 23.0 |

The first ten seconds of that fall are the simulator's and the transport's, and not the scheduler's. Mending the model gave 77.8 to 69.7, and the short messages the rest.

These were stopped at about 350 s, when fetching for the reply had a bound of 64.3.

| | bound at 350 s |
|---|--:|
| without only the three deleted rules | 64.6 |
| 2 rationed dials a second, and not 0.6 | 62.0 |
| free dials for a miss up to eight downlinks of holders, and not two | 64.8 |
| the fill begins at 0.3 of the experts, and not 0.2 | 68.7 |

**Standing asks trade the typical turn for the slowest.** Without them the median open turn was 5 s late and not 15, but the 99th percentile 118 s and not 93, at 300 s. Fetching for the reply took most of that loss away.

**Letting late replies guess gained nothing.** A reply that was a quarter later than its neighbours guessed at its prompt's priority, at any volunteer. At a price of 0.8 the bound at 350 s was 67.2, against 68.3 without.
At 0.5 it was 68.3, and the open turns' p99 doubled to 136 s. Letting any late prompt guess, and not only one that waits for the seed, cost 6 s at 300 s.

## `launch-night`, seed 9103

| to 250 s | worst | 20th | 100th | mean |
|---|--:|--:|--:|--:|
| with fetching for the reply | 43 | 40 | 14.4 | 7.4 |
| and first copies do not overtake | 72 | 64 | 23.3 | 9.1 |
| the forecast of the bulk's loss, and five rules fewer | 68 | 60 | 28.3 | 10.7 |
| the row that was best at the target | 76 | 67 | 32.7 | 14.8 |

So overtaking stays, though the target is better without it. Without the three deleted rules, the open turns' p99 was 39 s at 130 s, where the control had 33 at 110 s and was rising by 3 s in every ten.
Without all five it was a tenth higher, so the other two stay. Those two runs were stopped early.

Its p99 is the 80th worst turn, and lies on a cliff. About 66 chats of 500 Mbit/s arrive in the first 50 s, catch up with the leader, and queue for slices that only it and the seed have. They end 25 to 40 s late, and the crowd 14 s.
The whole run had a p99 of 36 s at 20d33b70, against a perfect swarm's 5.4. With the mended model the bound at 250 s is 16 s. The aim of 12 s needs the crowd's level to fall too.

## All of `release-night`

| seed | scheduler | p99 | a perfect swarm's | ratio | mean |
|---|---|--:|--:|--:|--:|
| 9102 | 20d33b70 | 160.7 | 287.6 | 0.56 | 57.3 |
| 9102 | with fetching for the reply | 163.9 | 287.6 | 0.57 | 56.5 |
| 9104 | that, on the mended model | 147.7 | 233.1 | 0.63 | 53.9 |
| 9105 | the same | 100.9 | 60.2 | 1.68 | 36.1 |
| 9104 | with drafts | 169.6 | 233.1 | 0.73 | 51.0 |
| 9105 | with drafts | 80.4 | 60.2 | 1.34 | 27.6 |
| 9411 | **299335b7's** | 102.9 | 83.3 | **1.24** | 35.6 |
| 9412 | the same | 122.8 | 111.7 | **1.10** | 43.8 |
| 9413 | the same | 107.9 | 110.0 | **0.98** | 37.9 |
| 9411 | with drafts | 96.5, stopped at 1,930 s | 83.9 | 1.15 | 29.4 |
| 9412 | with drafts | 120.8 | 111.7 | 1.08 | 39.4 |

**The ratio says more of the seed than of the swarm.** A perfect swarm gives all chats behind symmetric NAT equal shares of the dialable uplinks, so where a draw has few of those, its fast chats do worse than ours.
Where it has enough, we miss the aims of 1.35, and 0.85 with drafts. Where uplinks are short, drafts make p99 worse. We take it that their wrong guesses use the scarce uplinks.
The last three seeds meet the first aim, but none has a perfect swarm as quick as 9105's, which was not run again. Their means are 1.5 to 1.7 times a perfect swarm's.

## Wrong guesses

- **That the first 400 s give nearly all of p99.** On another seed the bound went from 70 s then to [87.5 s by 940 s](where-the-time-goes.md#the-whole-target-in-simulation). No variant above was run that far.
- **That the turns which wait for the seed set p99.** They are the worst hundred. The next hundred are chats of 500 Mbit/s, which lose 45 to 65 s in their replies' 400 stops, and there are many more just behind them.
- **That the whole target would end on eight cores in 95 minutes.** It carried 25 to 35 GB a second of 183 TB, and gave no figure when we stopped it. Progress now prints the bound, and Ctrl-C prints the tables.
