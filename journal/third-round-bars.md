# The third round's bars for p99 excess

**Where it stands.** The bars for the drawn swarms without a profile are met, and so are those of four named scenarios. `walled-in`, `real-routing` and `home-links` miss theirs.
`launch-night` missed its bars midway. The large swarms with a profile have not been run in the lab, and nothing here was measured on the commit that was then released.

## In the lab

Each run is paired with one of 55b2be3, with [the slower clock](slower-clock.md) patched in, on virtual machines of 8 cores. Two small swarms shared a machine. Each figure is a sum of excesses over that of 55b2be3, from one run of each swarm.
No turn was wrong or failed. [The archive](archive/third-round-runs.md) has every run, with its `--slow`.

    scripts/draw-swarm 101 swarms --large
    kestrel-lab run swarms/large-101.yaml --no-profile --slow 2 --out out/new/large-101
    kestrel-lab ratios out/new --against out/old

| swarms | commit | p99 excess | bar | mean excess (bar 1) |
|---|---|--:|--:|--:|
| 17 large, whose perfect p99 is under 30 s | 58808ff | 0.54 | 0.55 | 0.64 |
| the same with a profile | | not run | 0.45 | |
| the other 7 large | 58808ff | **0.92** | 0.9 | 0.93 |
| the same, after [the change for starving chats](starving-chats.md) | 1578d31 | 0.88 | 0.9 | 0.93 |
| 48 small | 58808ff | 0.81 | 0.88 | 0.88 |
| the same with loss, on calibrated links | 58808ff | 0.80 | 0.85 | 0.84 |
| `donor-exodus` | 58808ff | 0.23 | 0.3 | 0.25 |
| `cold-tail` | 58808ff | 0.33 | 0.6 | 0.51 |
| `walled-in` | 58808ff | **0.64** | 0.6 | 0.72 |
| `launch-small`, in real time | 58808ff | **0.87** | 0.85 | 0.95 |
| the same, after [the changes for crowds](launch-night.md) | 77dfdfcf | 0.80 | 0.85 | 0.86 |
| `launch-small` at `--slow 2` | 58808ff | 0.83 | 0.85 | 0.93 |
| `bad-night`, at `--slow 2`, since a run in real time was void | 58808ff | 0.83 | 0.85 | 0.97 |
| `real-routing` | 58808ff | **0.96** | 0.85 | 0.99 |
| `home-links`, on kernel links | 58808ff | **0.88** | 0.85 | 0.89 |

Two pairs of small swarms were void for lag, and without them that row is 0.81. The first row meets its bar by less than its noise. Large swarm 111 got slower, from 72 s to 76, and so did 108, from 198 s to 211.
[The throttle on heavy networks](the-five-busiest.md) changed after 58808ff, and only the rows of later commits include that.

## Old and new, alternately

This is `launch-small` in real time, on an otherwise idle machine of 32 cores, with seeds that no sweep had used. The p99 ratio is 0.87. The lag was under 4 ms, and no turn was wrong or failed.

| seed | p99 excess, 55b2be3 | a2e4260 | mean excess, 55b2be3 | a2e4260 | µs of CPU for a chunk, 55b2be3 | a2e4260 |
|---|--:|--:|--:|--:|--:|--:|
| 301 | 26.3 | 23.5 | 9.8 | 9.4 | 417 | 369 |
| 302 | 25.8 | 22.6 | 9.8 | 9.2 | 416 | 376 |
| 303 | 29.3 | 25.0 | 11.3 | 10.2 | 430 | 388 |

A chunk costs a tenth less CPU here, against a bar of a fifth. On machines of 8 cores it [cost 4 to 11% more](lab-cost.md).

## `launch-night`

This is the run that was to be made midway, at c40e9a8, with seed 101 and `--slow 3`. No turn was wrong or failed. [Its page](launch-night.md) has the causes, and the changes that followed.

| | 55b2be3 | c40e9a8 | bar |
|---|--:|--:|--:|
| p99 excess, s | 61 | 41.7 | |
| margin, s | 56 | **36.9** | 20 |
| seed repeats | 2.1 | **1.85** | 1.5 |
| seed share, % | 0.68 | **0.73** | 0.5 |
| overfetch | | 1.017 | 1.1 |

## What is known to have got worse

- A swarm that waits for its seed pays about 6% for the throttle.
- Two regressions of f6eb299 have been fixed since: [fast uplinks filled late](filling-a-fast-uplink.md), and [short chats waited behind false leaders](false-leaders.md).
