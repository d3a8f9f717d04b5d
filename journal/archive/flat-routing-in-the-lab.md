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
