# The first changes for flat routing, in the lab

This log compares 9144a3cb with 06ceb93a, which has [guessing by worth](../guessing.md), [a reply's stops](../a-replys-stops.md), [idle uplinks first](../going-rate.md) and [one window for each origin](../off-the-seed.md).
It shows a clear gain on a flagship, and a small one for a lone reply. The other swarms have too few valid pairs to show one. No turn was wrong or failed in any run that finished.

Old and new alternated on one machine of 32 cores, with seven swarms at once on cores of their own:

    kestrel-lab run FILE --no-profile --seed N

The machine's host was busy during old 111 and new 112, which made most of those runs void (marked *v*). Each cell is p99 and mean excess, in seconds.

| swarm | seed | perfect p99 | 9144a3cb | 06ceb93a |
|---|--:|--:|--:|--:|
| `flat-flagship-515` | 111 | 12.2 | 57.1, 38.7 | 19.3, 14.5 |
| | 112 | 13.1 | 44.0, 33.8 | 19.5, 14.3 |
| | 113 | 13.1 | 47.0, 31.0 | 26.9, 19.2 |
| `flat-launch-512`, shortened | 111 | 33.8 | *v* 57.1, 20.3 | 46.3, 15.2 |
| | 112 | 18.0 | 31.0, 4.9 | 32.5, 6.0 |
| | 113 | 17.9 | 37.2, 7.2 | 30.2, 5.9 |
| `flat-day-513`, shortened | 111 | 39.7 | *v* 53.8, 15.4 | *v* 26.2, 3.4 |
| | 112 | 42.2 | 20.1, 1.4 | *v* 35.1, 3.6 |
| | 113 | 31.4 | 29.3, 2.4 | 24.9, 1.7 |
| `launch-small` | 111 | 12.8 | *v* 62.8, 20.8 | 22.0, 9.0 |
| | 112 | 10.9 | 22.0, 9.2 | *v* 23.0, 9.5 |
| | 113 | 8.6 | 20.0, 8.6 | 17.9, 7.9 |
| `bad-night` | 111 | 21.9 | *v* 110.2, 48.1 | 54.4, 24.8 |
| | 112 | 24.4 | 60.2, 29.6 | *v*, and stopped at 348 s |
| | 113 | 18.0 | 48.7, 21.5 | 47.6, 20.4 |
| `lone-reply`, one turn | 111 | 177 | 53.9 | 52.2 |
| | 112 | 177 | 58.7 | 51.9 |
| | 113 | 177 | 63.6 | 52.0 |
| `home-links`, `--links calibrated` | 111 | 31.6 | *v* 85.7, 44.6 | 60.8, 28.2 |
| | 112 | 30.9 | 68.7, 27.9 | 63.3, 27.3 |
| | 113 | 32.2 | 61.7, 25.7 | 63.4, 26.8 |

Over the 13 pairs in which neither run is void, p99 excess is 0.81 of the old, and the mean 0.79. Without the flagship both are 0.92. The flagship's share is 0.44, or 0.51 without the seed whose old run met the busy host.

`scripts/draw-swarm --flat` drew the flat swarms, and nothing had been tuned on them. To fit six minutes, the launch's sizes, arrivals and stays were divided by 2.5, and the day's by 5. So their slices have only 2 and 1 MB.

## Baselines for the longer scenarios

These are 9144a3cb's, with seed 101, once each. A run takes 30 to 40 minutes, and the two together need three cores.

| | p99 excess | best p99 | mean excess | the slowest turn's causes |
|---|--:|--:|--:|---|
| `real-day` | 63.5 | 14.5 | 15.3 | surplus 54, queue 9 |
| `real-launch` | 340.2 | 96.7 | 148.0 | queue 182, tail 96, surplus 61 |

At the time of the first table, `real-day` gave 20.8 s and a mean of 8.1 on that seed, on a disk that other runs kept busy.

## Again at c5ad0150, with new seeds

The same seven swarms ran in the same way with seeds 141 to 143, and with the nodes' folders in memory. All 42 runs finished. No turn was wrong or failed, and no node crashed.

The machine's host was busy during new 141, old 142 and both runs of 143. In all, 15 runs are void (marked *v*): their links' timers were over 50 ms late. Each cell is p99 and mean excess, in seconds.

| swarm | seed | perfect p99 | 9144a3cb | c5ad0150 |
|---|--:|--:|--:|--:|
| `flat-flagship-515` | 141 | 13.1 | 48.5, 31.3 | 23.2, 15.0 |
| | 142 | 11.0 | 40.7, 26.4 | 13.2, 9.8 |
| | 143 | 13.0 | 48.1, 32.0 | 18.4, 12.9 |
| `flat-launch-512`, shortened | 141 | 16.8 | 33.8, 4.8 | 25.9, 5.8 |
| | 142 | 17.1 | *v* 40.9, 9.4 | 31.1, 7.2 |
| | 143 | 28.0 | 41.1, 5.7 | 34.8, 7.2 |
| `flat-day-513`, shortened | 141 | 39.1 | 29.3, 1.9 | *v* 30.4, 3.9 |
| | 142 | 39.1 | 30.1, 0.8 | 32.0, 0.7 |
| | 143 | 34.7 | *v* 32.8, 2.0 | *v* 32.9, 3.2 |
| `launch-small` | 141 | 9.5 | 21.1, 7.6 | *v* 24.0, 9.2 |
| | 142 | 10.4 | 21.5, 8.9 | 20.8, 7.9 |
| | 143 | 13.0 | *v* 43.0, 15.9 | *v* 34.2, 13.4 |
| `bad-night` | 141 | 18.5 | 52.9, 25.4 | *v* 77.0, 32.4 |
| | 142 | 18.0 | 50.5, 23.6 | 49.2, 22.4 |
| | 143 | 21.0 | *v* 119.7, 47.1 | *v* 62.1, 28.6 |
| `lone-reply`, one turn | 141 | 177 | 55.0 | 53.4 |
| | 142 | 177 | 59.0 | 51.9 |
| | 143 | 177 | 60.8 | 52.7 |
| `home-links`, `--links calibrated` | 141 | 38.8 | *v* 67.0, 29.6 | *v* 60.8, 28.5 |
| | 142 | 27.9 | *v* 70.8, 31.9 | 70.6, 31.8 |
| | 143 | 32.3 | *v* 69.4, 32.7 | *v* 71.7, 30.9 |

Over the 11 pairs in which neither run is void, p99 excess is 0.72 of the old, and the mean 0.77 (geometric means). Without the flagship they are 0.91 and 0.98. Different pairs are valid than in the first comparison, so the fall from 0.81 to 0.72 does not show a further gain.

| swarm | valid pairs | share of p99 | share of the mean |
|---|--:|--:|--:|
| `flat-flagship-515` | 3 | 0.39 | 0.42 |
| `flat-launch-512`, shortened | 2 | 0.81 | 1.24 |
| `flat-day-513`, shortened | 1 | 1.06 | 0.88 |
| `launch-small` | 1 | 0.97 | 0.88 |
| `bad-night` | 1 | 0.97 | 0.95 |
| `lone-reply` | 3 | 0.90 | 0.90 |
| `home-links` | 0 | | |

The flagship's gain and the lone reply's hold on every seed. The flat launch's p99 is better, but its mean is worse in both valid pairs. Its new runs' timers were 43 ms late, against 5 and 17 ms for the old, so the host may be the cause; these runs cannot tell.
The three single pairs are all of seed 142, where only the old run met the busy host, which favours the new. They establish no gain.

## The named scenarios at c331615c, simulated

`kestrel-lab sweep FILE --no-profile`, once each. Each figure is p99 excess in seconds, summed over the seeds. No turn failed.

| swarm | seeds | perfect | 9144a3cb | c331615c | share |
|---|---|--:|--:|--:|--:|
| `launch-night`, to 240 s | 101 | 5 | 33 | 31 | 0.94 |
| `release-night` at 0.2 | 21 | 224 | 324 | 234 | 0.72 |
| `real-launch` | 101 to 103 | 347 | 950 | 683 | 0.72 |
| `flagship` | 101 | 58 | 261 | 135 | 0.52 |
| `real-day` | 101 to 103 | 43 | 266 | 41 | 0.15 |
| `launch-small` | 101 to 103 | 32 | 64 | 59 | 0.92 |
| `real-routing` | 101 to 103 | 142 | 250 | 228 | 0.91 |
| `cold-tail` | 101 to 103 | 8 | 18 | 17 | 0.94 |
| `walled-in` | 101 to 103 | 87 | 74 | 72 | 0.97 |
| `donor-exodus` | 101 to 103 | 15 | 194 | 248 | 1.28 |
| `bad-night` | 101 to 103 | 71 | 187 | 178 | 0.95 |
| `lone-reply` | 101 to 103 | 531 | 148 | 150 | 1.01 |
| `home-links` | 101 to 103 | 123 | 226 | 220 | 0.97 |

## Is the lab slower than the simulation?

The lab's 0.91 above and the simulation's 0.72 were of different swarms. These are the same swarms and seeds in both, as p99 / mean excess in seconds.
The lab ran ten swarms at once on 32 cores, once each, with a lag of 6 to 18 ms. [The cut swarms](../guessing.md#one-rule-for-drafts-and-the-endgame-too) have 4 layers.

| | 9144a3cb, simulated | 3151d0bc, simulated | 3151d0bc, in the lab |
|---|---|---|---|
| `flat-launch-512`, shortened, seed 112 | 30.1 / 4.6 | 25.1 / 4.3 | 25.9 / 5.1 |
| the same, seed 113 | 34.9 / 5.7 | 27.2 / 5.4 | 27.0 / 5.9 |
| 406, cut | 33.3 / 9.2 | 16.0 / 6.4 | 17.7 / 7.6 |
| 414, cut | 72.1 / 27.7 | 55.9 / 25.8 | 54.6 / 25.9 |
| `real-launch`, cut, seed 101 | 68.1 / 32.4 | 47.3 / 27.5 | 54.0 / 28.5 |
| sum | 238.5 / 79.6 | 171.5 / 69.4 | 179.2 / 73.0 |

So on a quiet host the lab is 5% slower. On a busy one, nodes [took stalls for a shortage of CPU](../late-work.md#stalls-are-not-overload), which the simulation never does.
We had also suspected that the lab's engine reports its first token one pass later than the simulated one. Simulating that changed the means by 1%.

We then ran 611f9d0a beside 9144a3cb, but with 16 swarms and llama.cpp at once. The lag was 70 to 400 ms, so **all those runs are void**. Five pairs summed to 332 / 118 for the old and 389 / 116 for the new, and no turn was wrong or failed.
That p99 includes one turn of swarm 406 at 114 s, where the old had 58. We did not find its cause.

## 72c218a6 in the lab

The same cut swarms, old and new side by side on a quiet machine, once each. The lag was 3 or 4 ms, and no turn was wrong or failed. These swarms were also used for tuning. Figures are p99 / mean excess in seconds.

| | 9144a3cb | 72c218a6 |
|---|---|---|
| `flat-launch-512`, shortened, seed 112 | 30.8 / 4.7 | 26.2 / 4.3 |
| the same, seed 113 | 34.7 / 5.8 | 28.4 / 5.6 |
| 406, cut | 34.4 / 9.6 | 17.1 / 7.0 |
| 414, cut | 74.8 / 27.6 | 49.6 / 24.7 |
| sum | 174.7 / 47.7 | 121.3 / 41.5 |

We also paused the first two swarms for 60 ms in every 3 s. They had 26.6 / 4.6 and 28.7 / 6.0, but 32.2 / 5.6 and 32.7 / 6.9 with the old test for a shortage of CPU.

## `release-night` at 3151d0bc

    kestrel-lab run scenarios/release-night.yaml --no-profile --seed 151 --fraction 0.2 --slow 3 --out out/release-night

This ran once, for two hours on three cores, with a lag of 8 ms. None of its 400 turns was wrong or failed. The p99 excess was 174 s, where a perfect swarm has 55, and the mean 86 s. The p99 stall was 1,361 s.
