# A fast newcomer is fed until its uplink is nearly full

**Decision.** During its own turn, a chatter borrows its neighbours' urgency for as long as its idle uplink could pass on 0.4 of what it receives. That was 1.5. This stands.
It took about 4% off the p99 excess of `flat-machines`, and 2 to 3% off the mean, but that was on top of [a fault in the relays](relays.md#only-a-chat-that-is-cut-off-asks-a-busy-helper). Without that fault, four fresh seeds on packets show no gain. Thirty other changes gained nothing that held, and we found no larger loss that a scheduler can remove.

Figures are seconds of excess, as p99; mean, with no profile.

## Where the uplinks go

On virtual packets, every node wrote down what it sent and received in each two seconds. This is `flat-machines` with seed 174 and the new rule, in percent of the uplinks that were online.

| | 10 to 60 s: the model leaves the seed | 150 to 200 s: the peak | 200 to 230 s: mostly replies |
|---|--:|--:|--:|
| awaited by a chat, or sure to be | 79 | 90.0 | 84.1 |
| donors' copies | 8 | 1.7 | 2.8 |
| fetched only to be passed on | 4.5 | 0.6 | 3.1 |
| unsure guesses | 0.5 | 0.6 | 2.9 |
| duplicates | 0.5 | 1.2 | 1.8 |
| headers and repeats, at the least | 2.3 | 2.3 | 2.3 |
| acknowledgements, probes and idling | 5.5 | 3.6 | 3.0 |

- **The transport has a point or two left.** The seed, and fast uplinks that always have asks, carry 93 to 97% weights, where 97.7 is the most at this loss. The thinnest carry 81%, but are 1% of the supply.
- **Two thirds of the duplicates come in replies,** which are a fifth of the bytes (`flat-half`, the same seed).
- **Late in the peak, the waiting downlinks are 1.5 times the supply, and yet uplinks run out of asks.** A reply asks for one or two slices, and then waits for the slowest of its sources. Copies and guesses only fill those gaps.
- **One uplink lost far more than any other.** Under the old rule, a chatter with 125 Mbit/s each way that came at 135 s used 52% and 64% of its uplink in the two spans of 20 s from 140 s. It is an eighth of the supply.

## The cause

A newcomer is not late, so a crowd that is 45 s late serves it last. It gets chunks to pass on only by borrowing the urgency of the neighbours that wish for them.
It did that while its idle uplink was 1.5 times a typical download, which is 75 Mbit/s. So the feeding stopped when 40% of its uplink was in use, and began again when that fell.

The threshold asked that each chunk pay for itself, as a donor's must. But a chatter needs those chunks anyway. What it gets early it gives back later, when its uplink is full and its own lateness ranks it last.

| on virtual packets | seed 174, which showed the fault | seed 9871, fresh | seed 9872, fresh |
|---|--:|--:|--:|
| 1.5 | 55.7; 33.4 | 37.2; 18.4 | 68.5; 37.1 |
| **0.4** | **54.0; 32.5** | **35.4; 18.1** | **66.2; 36.2** |
| that, and no extra copy from an uplink with a load over 0.3 | 55.7; 33.5 | 33.0; 17.2 | |

One run moves by as much as those differences, so their size rests on the simulation below. A fifth of `launch-night` to 120 s, on seeds 101 to 107, gave 35.3; 5.1 before and 34.7; 5.1 after.
Its seed 102 gives anything from 21 to 54 with nearly the same code. The target's 200th worst turn at 400 s, simulated once with seed 9401, went from 60.7 to 58.4.

## What each change gains by itself

We simulated `flat-machines` in pairs, on seeds 171 to 180. One run of a pair had a random half of the changes, and the other had the rest. Least squares then gives each change's own effect.
The second trial had the new rule in all its runs. The standard errors are 0.5; 0.11 in the first and 0.3; 0.09 in the second.

| | 70 pairs | 48 pairs |
|---|--:|--:|
| **borrowing down to 0.4** | **−2.1; −0.70** | |
| down to 0.15 | | −0.3; −0.11 |
| no extra copy from a loaded uplink | −0.5; −0.28 | −0.1; −0.23 |
| `SureChance=0.9` | 0.0; −0.27 | −0.5; −0.10 |
| half the `RelayCreditS` | −1.6; −0.15 | +0.1; +0.02 |
| a chatter spreads only what it is sure to need | −0.2; −0.16 | 0.0; +0.13 |
| `SeedFactor=3` | −0.2; −0.25 | +0.5; +0.08 |
| `NewcomerS=0` | +0.5; +0.13 | −0.1; −0.06 |
| in a crowd, a chunk moves only to gain 1.5 s | +0.4; +0.17 | |
| a chunk moves from a contested source at a low price | | −0.1; +0.06 |
| in a crowd, a reply spares the seed if volunteers have 1.5 times its uplink | | +0.5; +0.44 |

Seventeen other changes, such as twice the windows, took at most 0.16 off the mean.

## What failed

- **Keeping extra copies off a loaded uplink** gained in both trials, but not on packets. Early in seed 174 the copies fell from 8% to 3%, and the uplinks only idled more. At the peak the donors then lacked slices, and fetched 4.2% to pass on
  in place of 0.6%. On 40 drawn swarms, simulated, it cost 3% of p99. So a copy that fills a gap is no loss.
- **Serving short turns first, for the mean.** A turn that ends within the peak takes the same bytes from it however late it is, so we expected that to be free. But nobody knows when the peak will end.
  A fluid model of the scenario, with 60 seeds and uplinks at 91%, gave 33.1; 20.6. With 20 s more for every second turn it gave 35.3; 18.9, and with second turns always first 37.0; 18.1.
  Ranking by a tenth of the time that a turn has left gave 41.3; 19.7. Each second of the mean costs more than a second of p99, so we did not build it.

## What stands in the way

In that model a point of the uplinks is worth 1 s of p99 and 0.65 s of the mean. The mean's aim, 0.45 of 56a64e4b's, needs about 4 s more, which is six points. All that the peak's column has above the least is 7.7, in five parts.

**`stops` still misses its 7 s.** On packets, the worst excess of seeds 9881 to 9884 is 7.6, 8.6, 8.5 and 9.0 s.
We traced seed 9863, whose three turns lost 7.6 to 9.7 s. Each had lost 1.5 to 2.7 s after four seconds, probably because no donor had yet measured its uplink. Up to nearly half of what came then was duplicates.
The rest came steadily, at a tenth to a fifth of the reply's time. We changed nothing for it.

## Fewer numbers

The scheduler has 220 tunable numbers, and had 237. No rule went. Sixteen numbers repeated the meaning of another, such as three spans for which a neighbour's deeds are remembered, and two were halves of one value.
Five values moved a little, and the commit names them. Near sources then added one.
