# Crowds on emulated links, at 56a64e4b

These figures left the manual, since emulated links [foretold about half of the true wait](../flat-routing-on-real-packets.md). *Before* is 9144a3cb, and times are in seconds. The seed is 161 unless a row names one.

| scenario | turns | p99 excess | before | perfect | mean excess | before | p99 stall | before |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `launch-night --slow 5` | 8,000 | **17.6** | 33.6, on another seed | 5.4 | 5.3 | | 539 | |
| `release-night --fraction 0.2 --slow 2 --seed 151` | 400 | **135** | 297 | 55 | 74 | 105 | 1,329 | 1,467 |
| `release-night --fraction 0.4` | 800 | **209** | | 145 | 73 | | 1,249 | |
| `real-launch` | 90 | **158** | 260 | 71 | 82 | 108 | 1,374 | 1,480 |
| the same with `--staged 900` | 90 | **149** | | 71 | 74 | | 1,367 | |
| the same, unstaged, with deaths | 90 | **175** | 273 | 71 | 93 | 117 | 1,389 | 1,506 |
| `flagship` | 24 | **111** | 300 | 72 | 58 | 182 | 1,289 | 1,396 |
| `real-day` | 48 | **15.3** | 83.0 | 12.1 | 4.2 | 17.1 | 1,142 | 1,214 |
| `launch-small --slow 2` | 720 | **19.7** | 22.7 | 11.5 | 7.6 | 9.1 | 136 | 140 |
| the same, with deaths | 720 | **56.1** | 54.5 | 11.5 | 13.9 | 14.7 | 138 | 143 |

Each row is one run, except that `launch-small`'s are means of seeds 161 to 163. *With deaths*, the seed, a tracker and the busiest fifth of the donors are killed for 20 s at the peak.
Six scenarios with other troubles, such as liars or NAT, have 0.92 of their earlier p99 excess in sum. Sixteen large swarms drawn at random have 0.88 in simulation, which the lab has not confirmed.
The journal has [the long runs](../the-main-job-in-the-lab.md) and [the short ones](../the-simulation-against-the-lab.md).
