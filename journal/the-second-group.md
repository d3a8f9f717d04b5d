# The slow turns after the target's peak

**Decision.** They are chats behind symmetric NAT, which have used up the uplinks that can be dialled. Nobody is favoured for its NAT, since that loses in small swarms. This stands.
The fastest of them also wait behind their own guesses. Two fixes for that gain on packets. Inheriting [has shipped](a-miss-and-its-guesses.md), and the other has not.
[archive/blocked-misses.patch](archive/blocked-misses.patch) has both, and the small swarm. It applies to 160a3940.

**Problem.** In [the target](where-the-time-goes.md#the-whole-target-in-simulation), the bound on p99 went on rising after the chats that wait for the seed had ended.
Figures are seconds of excess, simulated with no profile and seed 9401, one run each, unless they say otherwise. A trial build wrote down each turn as it ended, and the last chunk of each stop.

## Who they are

At a4a0ec9d and 880 s, 127 of the 200 worst turns had begun after 200 s. **All but two were behind symmetric NAT:** 54 had 2.5 Gbit/s, and 71 were second turns on 300 or 500 Mbit/s. With seed 9101, at 770 s, it was 52 of 54.
They lost 83 s on average. For 77 of those, every connected holder was busy. Some holder in reach was mostly idle meanwhile, but that count includes the slowest uplinks.

| mean of the first turns that began after 100 s, and ended at | 300 to 400 s | 500 to 600 s | 700 to 800 s |
|---|--:|--:|--:|
| 500 Mbit/s: dialable; cone; symmetric | 36; 31; 49 | 33; 27; 55 | 34; 27; 52 |
| 2.5 Gbit/s, about ten turns each: cone; symmetric | 56; 65 | 40; 83 | 35; 98 |

These are the Gbit/s that reached chatters from 550 to 600 s, with 299335b7's scheduler.

| from | to dialable | to cone | to symmetric | the uplinks online |
|---|--:|--:|--:|--:|
| dialable | 2 | 38 | **393** | 457 |
| cone | 57 | 405 | | 540 |
| symmetric | 334 | | | 546 |
| *the downlinks in a turn* | 358 | 425 | **526** | |

So the dialable uplinks are over nine tenths used, and symmetric chats have nine tenths of that. Their downlinks could take a third more than they get. Only [punching](punching-symmetric-nat.md) adds supply, and the scenarios leave it out.
We think that second turns end later than first ones because their [forecast of losses](the-slowest-turns.md) is smaller, so that they must be later before they rank as high. We did not test that.

A twenty-fifth of the target (`--fraction 0.04`) has the same group. There the worst turn that began after 200 s is also symmetric, on 2.5 Gbit/s, and lost 134 s to busy holders.

## A miss waits behind its own chat's guess

A stop cost a chat of 2.5 Gbit/s as much as one of 500 Mbit/s, although it ranked above its neighbours. A stop is worth so much to such a chat that it guesses even at busy sources.
A guess that is let into a gap is overtaken by every other chat's batch. The chat's next miss then waits behind it on the same connection, until the hedger moves it.

- **Inheriting.** A batch takes the rank and the place of a more urgent one that is queued behind it.
- **No guesses.** A volunteer whose load is over `ContestedLoad` sends a chatter no extra copy, but for the guaranteed share. Donors' copies go on, since [stopping those too](feeding-idle-uplinks.md#what-failed) costs elsewhere.

| each by itself, on 299335b7's scheduler | neither | inheriting | no guesses |
|---|--:|--:|--:|
| the target: a stop of the chats with 2.5 Gbit/s that began from 100 to 200 s; cone, symmetric | 0.25, 0.21 | 0.20, 0.19 | 0.10, 0.11 |
| its symmetric first turns on 2.5 Gbit/s that ended from 300 to 400 s | 69 | 60 | 47 |
| its 200th worst turn at 400 s | 58.4 | 57.6 | 55.3 |
| the same at 500 s | 62.2 | | 60.3 |
| `release-night`, seed 9411: p99 is at least | 102.9 | 108.5 | 103.5 |
| `blocked-miss`, seeds 1 to 3: the fast chat | 23.5, 26.4, 25.0 | 19.0, 23.1, 21.3 | 15.6, 17.5, 17.5 |
| **the same on virtual packets** | 16.3, 18.8, 19.1 | **13.7, 16.0, 15.8** | **15.7, 16.6, 16.5** |
| the worst of its seven slow chats there | 6.5, 7.4, 7.1 | 6.3, 7.6, 7.8 | 6.9, 7.2, 8.7 |
| drawn swarm 9737, whose replies have hundreds of tokens: p99 | 32 | 34 | 44 |

`blocked-miss` has 13 nodes, and was made to show this. Every reply on packets was right. **The simulation overstates the fault,** and the gain of the second fix most, which also takes guesses from long replies that need them.
So inheriting is the one to try first. Its loss in `release-night` is one run's, and needs more seeds.

## What failed

These were on a trial scheduler that [kept all extra copies off loaded uplinks](feeding-idle-uplinks.md#what-failed).

| trial | result |
|---|---|
| A dialable volunteer adds 20 s for a symmetric chat, and a cone one 8 s for a cone chat. | 52.9 against 55.6 at 360 s. But on 299335b7's scheduler `flat-machines` lost on all of ten seeds, by 6% of p99. [Four earlier forms](carrier-nat.md) failed too. |
| `SharedStopS=0.45`, to rank fast chats higher | 62.0 against 58.4 at 400 s. The fastest chats gained, and the others paid more. |
| no curb on liars at volunteers | 55.3 at 320 s, where like runs had 51. We had guessed that the curb bites once the crowd is calmer. |

**A mistake that cost the fixes their time.** Our first runs on virtual packets gave the same figures with and without them, to the last digit, and we took the fault for the simulation's own.
The switches were environment variables, and a virtual node gets only those that begin with `KESTREL_`.
