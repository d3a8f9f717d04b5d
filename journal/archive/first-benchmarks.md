# Benchmarks of the first scheduler

This page decides nothing: it has the figures of the first scheduler, which [has been replaced](../scheduler-design.md).

These figures are from before the scheduler and the transport were rewritten. [The current ones](../../docs/benchmarks.md) are generated from the lab's reports.

**Excess** is what a turn waits beyond what its bytes cost on the chatter's own downlink. The **margin** is a run's p99 excess less that of an ideal swarm on the same draws.
[scenarios.md](../../docs/contributing/scenarios.md) defines the rest. All times are in seconds, and each figure is one run. No run on this page gave a wrong reply.

    go build -o bin/ ./cmd/...
    bin/kestrel-lab run scenarios/launch-small.yaml --seed 101 --out out/run

The baseline is **56d452d** (tag `baseline`), the first commit that ran `launch-small` to its end. "Now" is **340ea4b**, the last change to the program, and each of its runs had a virtual machine with
32 AMD EPYC cores to itself. The scheduler was tuned on other seeds, with three exceptions: `walled-in`'s first two were simulated for [the rules on dialable uplinks](../relays.md), `launch-night`'s first was studied
after it missed, and `cold-tail`'s led us to [take one change back](lending.md#what-it-cost-elsewhere) and to [look for a bug](measuring-links.md#the-capacity).

## Against the baseline

`launch-small`, alternately, in two sittings of three pairs. No turn failed.

| seed | ideal p99 | baseline p50 | p99 | max | now p50 | p99 | max | margin (bar 20) |
|---|---|---|---|---|---|---|---|---|
| 101 | 28.9 | 22.0 | 88.6, void | 94.0 | 10.7 | 30.5 | 33.7 | 1.6 |
| 102 | 27.9 | 18.6 | 76.5 | 79.7 | 9.6 | 28.2 | 39.8 | 0.3 |
| 103 | 33.0 | 22.4 | 86.7 | 96.5 | 11.2 | 31.8 | 35.3 | −1.2 |
| 904 | 28.0 | 20.1 | 64.6 | 71.8 | 9.2 | 29.1 | 37.6 | 1.1 |
| 905 | 26.8 | 25.9 | 71.8 | 73.9 | 9.3 | 27.3 | 30.9 | 0.5 |
| 906 | 26.4 | 20.2 | 80.4 | 83.3 | 8.9 | 29.8 | 32.2 | 3.3 |

On the five valid pairs p99 fell by 55 to 63%, and CPU time by about 60%. A void run overloaded its machine, so it may overstate the gain. Like runs of the baseline have differed by up to 20 s. Earlier sittings, on seeds 101 to 103:

| | baseline p99 | its rival's |
|---|---|---|
| against d664e5c | 85.2 (void), 74.9, 74.3 | 29.1, 27.7, 32.1 |
| against a024055 | 68.6, 75.9 (void), 80.8 | 31.0 (void), 30.5 (void), 32.5 |

## The standard scenarios

Seed 101. No turn failed in the runs of now, and none was void. A missed bar is in bold. The baseline's runs are older, and had 8 cores unless marked.
The last column has the margins that d664e5c gave on seeds 101, 102 and 103, to show how much they vary; those with a star are 0396f52's.

| scenario | baseline p99 | now p99 | ideal p99 | margin | bar | earlier margins |
|---|---|---|---|---|---|---|
| `launch-night` | void; see below | 32.4 | 5.0 | 27.5 | 40 | 29.2 |
| `launch-small` | see above | 30.5 | 28.9 | 1.6 | 20 | 0.2, −0.2, −0.9 |
| `cold-tail` | 34.1 | 12.0 | 2.8 | 9.2 | 15 | 10.3, 10.0, 10.3 |
| `real-routing` | 263.7, on 32 cores | 101.5 | 90.6 | 10.9 | 50 | 10.0, −4.6, 16.4 |
| `walled-in` | 82.3 | 35.5 | 17.4 | 18.1 | 25 | 19.2\* |
| `bad-night` | 215.7, void even on 32 cores | 102.5 | 63.3 | 39.3 | 50 | **51.3**, 34.6, 43.8\* |
| `tight-repair` | 98.9 | 18.8 | 5.1 | 13.7 | none | 61.5 |
| `donor-exodus` | 175.8 | 40.2 | 5.1 | 35.1 | none | |
| `true-size` on kernel links | has none | 105.6 | 40.7 | **64.9** | 25 | **80.6, 53.7, 66.0** |

`bad-night` is not safely within its bar: a9a51c0, which differs little from now, gave **52.3** on the same seed. `tight-repair` and `donor-exodus` gained from [tapping idle donors](tapping-idle-donors.md).
A margin can be negative because the ideal shares uplinks evenly, and we [serve the latest first](latest-first.md).
That has a price: `real-routing`'s median excess is 38 s, where the baseline's was 2 s and the ideal's is 3 s.

| | measured now | bar |
|---|---|---|
| The worst turn, beyond the ideal's worst | within the bar in every run of now; nearest on `true-size`, with 64.9 of 75 | three margins |
| `cold-tail`: a lone miss, p50 and p99 | 0.66 and 2.00 (baseline 0.98 and 6.51) | 1.5 and 4 |
| `real-routing`: overfetch | 1.047 (baseline 1.18) | 1.1 |
| `walled-in`: tracker share, relay share | under 0.01%, and 0.01% (baseline 1.25%, 10%) | 0.1%, 10% |
| `tight-repair`: the longest repair | 30 (baseline 199); earlier commits gave 33 to 52 | 90 |
| `donor-exodus`: the longest repair | 70 (baseline 429); earlier commits gave 50 and 51 | 300 |
| `donor-exodus`: copies while the seed is away | no death took a slice below three; later, with a fifth of the donors gone, some had only the seed | none at zero |
| `bad-night`: the longest repair | 149; some slices had only the seed for a time | none |

Two measurements were not repeated. At d664e5c, `true-size` gave a p99 of 88.0 on emulated links, and 84.8 at scale 1000 (baseline 108.3 and 105.5).
At 869234a, `walled-in` with `{at_s: 120, do: kill, who: donors, count: 5, pick: busiest}` failed no turn, but its p99 went from 47.6 to 138.5.

Where the slowest 1% of turns lost their time:

| | in a source's queue | a slow last chunk | retries | the seed | bytes beyond the floor | lookups, dials, start-up |
|---|---|---|---|---|---|---|
| `launch-night` | 22.4 | 7.7 | 3.4 | 0.2 | 0.3 | 0.5 |
| `launch-small` | 26.2 | 3.0 | 1.7 | 0.4 | 0 | 0.4 |
| `cold-tail` | 5.5 | 7.2 | 0 | 0 | 0 | 0.3 |
| `real-routing` | 63.1 | 0.2 | 7.4 | 0 | 32.1 | 0.4 |
| `walled-in` | 29.3 | 5.0 | 2.8 | 0.2 | 0 | 0.5 |
| `bad-night` | 76.9 | 4.4 | 23.3 | 0.5 | 0 | 0.3 |
| `tight-repair` | 16.2 | 1.3 | 1.1 | 0.1 | 0 | 0.6 |
| `donor-exodus` | 26.5 | 14.9 | 1.5 | 0.1 | 0.2 | 2.1 |
| `true-size` on kernel links | 77.3 | 10.7 | 0 | 15.7 | 0.7 | 0.6 |

## Launch night

All 4,604 nodes, on 32 cores and 128 GB. A chunk costs 250 to 290 µs, and a chatter 15 MB and 4 to 5 threads, which leaves that machine little to spare.

    bin/kestrel-lab run scenarios/launch-night.yaml --seed 101 --out out/night

| seed | 101 | 102 | 103, void | 103 again, void | bar |
|---|---|---|---|---|---|
| Turns of 8,000 that were wrong, and that failed | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| p99 excess | 32.4 | 36.6 | 38.2 | 38.0 | |
| The ideal's | 5.0 | 19.1 | 13.5 | 13.5 | |
| Margin | 27.5 | 17.4 | 24.7 | 24.5 | 40 |
| The worst turn, beyond the ideal's worst | 41.0 | 19.0 | 45.6 | 35.7 | 120 |
| Median excess | 6.6 | 6.8 | 7.1 | **8.5** | 8 |
| A lone miss, p50 | 1.1 | 1.1 | 1.1 | 1.1 | 3 |
| Seed share | 0.43% | 0.47% | 0.44% | 0.45% | 0.5% |
| Seed repeats | **1.41** | **1.94** | **1.79** | **1.76** | 1.3 |
| Overfetch | 1.026 | 1.026 | 1.028 | 1.030 | 1.1 |
| Tracker share, under | 0.01% | 0.01% | 0.01% | 0.01% | 0.1% |
| p99 excess behind NAT, beyond that of dialable chatters | 1.7 | 1.4 | 2.0 | 1.4 | 10 |
| Lag, ms | 33 | 36 | **61** | **72** | 50 |

Seed 103 overloaded the machine both times, so it has no valid figure. On the way here, seed 101 gave a p99 of 97.8 at 60304df, 61.7 and one failed turn at ad484e8, 77.6 at 35e9310, 33.6 at 0396f52, 34.2 at d664e5c and 32.8 at a024055. The last gave 36.9 on seed 102.

**The baseline** cannot run it on that machine. It was void from 120 s on, and we stopped it at 684 s, when 1,965 of the 2,997 turns that had ended had failed. At 1aa8957, six tenths of the scenario gave 185 s.

[A pioneer](pioneer.md) took the front through the model in about two minutes instead of six, and [four changes behind it](following-the-front.md) let the crowd keep up. What is left is a shortage of upload:
the ideal needs every uplink, and we get [about four fifths of them](lending.md) to chats. The [repeats](following-the-front.md#the-seeds-repeats) are mostly donors' second copies, to judge by the simulation.

## The rivals

**A lone seed** (`--system seed-only`, seed 101) cannot carry any of these scenarios. The last column is the usual way: the least that the whole model takes on the median chatter's downlink.

| | turns that failed | whole download first |
|---|---|---|
| `launch-small` | 719 of 720 | 1,365 |
| `cold-tail` | 282 of 300 | 1,707 |
| `real-routing` | 300 of 300 | 146 |
| `walled-in` | 497 of 500 | 1,093 |
| `bad-night` | 689 of 690 | 1,365 |
| `tight-repair`, `donor-exodus` | 120 of 120 | 8,525 |
| `true-size` | 32 of 32 | 70 |

**libtorrent**, on `true-size` with real TCP, NAT and rate caps. Seed 101, one after the other on 32 cores, at d664e5c:

    sudo bin/kestrel-lab run scenarios/true-size.yaml --seed 101 --links kernel --system libtorrent --out out/rival

| | p50 excess | p99 excess | margin over the ideal's 40.7 (bar 25) | p99 in an earlier sitting, at 869234a |
|---|---|---|---|---|
| Kestrel | 40.9 | 121.3 | **80.6** | 98.8 |
| libtorrent | 54.5 | 220.1 | 179.4 | 206.1 |

We aimed at half of libtorrent's p99, and have 55%. With 32 turns the p99 is the worst turn, and it varies a good deal. The seed is this scenario's bottleneck, and over a third of what it sends is
[repeats](first-wave.md#what-is-still-slow). [The emulation is kinder than the kernel](links-against-the-kernel.md) here, by more than the 25% that we aimed at.

## Elsewhere

[What a volunteer pays](volunteer-costs.md) · [real engines](../../docs/contributing/engines.md) · [faults, and separate machines](faults-and-separate-machines.md) · [a tracker's size](tracker-size.md) · [the trade-offs](three-trade-offs.md)

## A first chat on llama.cpp

A first chat with a 4.8 GB model, from an empty disk, with downloads capped at 200 Mbit/s on loopback. The prompt is one sentence, and the reply 64 tokens.

| | first token | fetched by then | whole reply | fetched in all |
|---|---|---|---|---|
| on demand | 114 s | 2.35 GB | 141 s | 2.70 GB |
| the whole model first | 223 s | 4.79 GB | 225 s | 4.79 GB |

Random weights and a vocabulary of bytes route otherwise than a trained model does, so expect another share.
