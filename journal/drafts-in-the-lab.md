# Drafts in the simulation

**Decision.** `--set drafts=true` gives the simulated engine the drafts that llama.cpp makes, with a trained model's recall. It is a second figure: the scenarios' rules have no drafts, so it is off by default. This stands.

**Problem.** Real replies [guess ahead while they wait](drafting-ahead.md), and the lab's do not, so the main number overstates what users lose at stops.

The synthetic engine cannot run on without an expert, since its picks follow from all that it has read. So package `drafts` takes the turn's true picks, and gets as many wrong as were measured:
it names 95% of the waiting token's new experts, and 70% four tokens on. [Granite](trained-models.md#a-drafts-recall) agrees. A draft takes as long as its tokens, ends when the expert arrives, and is computed again.
A nearly full cache gets none. `kestrel-lab run --drafts` gives real nodes the same drafts. The figures below are simulated.
On virtual links at bb5c2692, they took the excess of one reply of 260 tokens, from four lossy peers, from 35.6 s to 10.5.

## What they gain, and how far the simulation is from packets

`flat-half` with no profile, at 723093cb without 05f17ed1. Each pair is p99 and mean excess in seconds, from one run. No turn was wrong or failed.

| seed | virtual packets | simulated | simulated, with drafts |
|--:|--:|--:|--:|
| 8501 | 23.2, 11.0 | 21.2, 9.3 | 17.6, 8.4 |
| 8502 | 28.1, 14.5 | 25.2, 13.4 | 22.5, 12.7 |
| 8503 | 16.2, 7.0 | 13.6, 6.1 | 9.8, 5.4 |
| sum | 67.5, 32.5 | 60.0, 28.8 | 49.9, 26.5 |

Drafts take 17% off p99 and 8% off the mean. In the first 320 s of half of `release-night` they took 3% and 7%, since most turns were still in their prompts.

The simulation is 11% under packets in both sums, and 8 to 16% on single seeds. With [a hot set and a handful of chatters](first-copies.md) it is much further off, and the other way:
the worst turns of three seeds summed to 62 s simulated, and 37 on packets. We did not find why.
