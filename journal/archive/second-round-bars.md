# Every target of the second round

This page decides nothing: it is the table of the second round's targets and figures. They are out of date, and [the benchmarks](../../docs/benchmarks.md) have the current ones.

The program's last change is cc8566f. Not everything was measured again after it, so each row names its commit, or says "earlier" and links to the page that has it.
Times are seconds. Misses are in bold. No reply was wrong in any of these runs, and turns failed only in two void runs of `launch-night`.

`lab NAME` stands for `bin/kestrel-lab run scenarios/NAME.yaml --seed N --out DIR`, with seeds 101 to 103 unless one is given.

## The scheduler

| | target | figure | commit | command |
|---|---|---|---|---|
| Drawn swarms 101 to 124: p99 ratio, mean ratio | 1.3, 1.4 | **2.13, 1.93**; 2.06 and 1.88 at f4004fb; 2.63 and 2.15 at a123d0f | cc8566f | `kestrel-lab run`, then `ratios` |
| The same with loss: p99 ratio | 1.6 | **2.41**; 2.44 at f4004fb | cc8566f | `--links calibrated` |
| `launch-small`: margin | 8 | **16, 19, 22** | cc8566f | `lab launch-small` |
| `cold-tail` | 5 | **15** on seed 101; 13, 6, 10 at f4004fb | cc8566f | `lab cold-tail` |
| `walled-in` | 8 | **19, 31**, −21; 12, 17, −24 at f4004fb | cc8566f | `lab walled-in` |
| `real-routing` | 30 | void, **40, 51** | cc8566f | `lab real-routing` |
| `bad-night` | 25 | **void**, with a margin of 64 on seed 101 | cc8566f | `lab bad-night` |
| `true-size` on kernel links, six seeds | 30 | **37** | f4004fb | `lab true-size --links kernel` |
| Second turns' median excess there, and on `home-links` | 15 | 13.8, **15.1** | f4004fb | the same |
| `launch-night`, and its shares | not void; 15 | **void** in all four runs, so it has no figures | cc8566f, f4004fb | `lab launch-night` |
| Added to p99 by liars, simulated | 10 | **11** (4 to 27 on six seeds) | cc8566f | `kestrel-lab sweep scenarios/launch-small.yaml --fraction 0.25 --exaggerate 0.2` |
| Repair in `tight-repair` and `donor-exodus` | 90, 300 | 26 to 39, and 55 to 61, but **only simulated**: we stopped both lab runs before their reports | cc8566f | `kestrel-lab sweep scenarios/tight-repair.yaml scenarios/donor-exodus.yaml --seed 101 --seeds 3` |
| Tunable numbers | 40 | **41** | cc8566f | `internal/peer/schedule/tuning.go` |

`launch-small` ran alternately with the old scheduler, on a quiet machine of 32 cores. Its p99 excess has not improved, and its mean has by 7%.

| seed | 101 | 102 | 103 | mean excess |
|---|---|---|---|---|
| a123d0f | 28.4 | 29.4 | 31.8 | 11.2, 10.5, 12.0 |
| cc8566f | 25.9 | 29.0 | 34.2 | 9.6, 10.2, 11.5 |

**The lab did not confirm [the last change](../clock-and-windows.md).** Simulation had promised 2% on drawn swarms and a second or two on `walled-in`. On swarms 101 to 124 it gives 1.97 where it gave 1.95, and 2.39 with loss where it gave 2.58.
In the lab both drawn ratios stayed within 4%, and `walled-in` was clearly worse. But those virtual machines were losing time to their hosts, and a chunk of `walled-in` cost 382 µs of CPU where it had cost 272.
So we ran seed 2 on four machines at once. Its p99 excess followed the machine's speed, and this cannot tell the variants apart:

| | the change | without it | without the clock's part | without the window's part |
|---|---|---|---|---|
| p99 excess | 61 (void) | 38 | 31 | 27 |
| CPU for a chunk, µs | 907 | 546 | 526 | 423 |

We kept the change on the strength of the paired simulation and of `launch-small`. `walled-in` needs a comparison on a quiet machine.

In those simulations `donor-exodus` had a p99 excess of 118, 83 and 69 s. It has no target, but the old scheduler once gave 47, and we have not looked into it.

The last run of `launch-night` passed 50 ms of lag at 210 s, and had filled all 32 cores when we stopped it at 546 s, with no turn failed. Its profile was flat, and the largest part was handshakes.

## Promises and hostile members

| | target | figure | commit | command |
|---|---|---|---|---|
| Turns and faults, with every promise kept | 100,000, 2,000 | 124,617 and 4,107 | cc8566f | `sudo make check SEED=73001`, to 73005 |
| 64 machines, over the lab's p99 | 25%, or explained | **40 to 65%**, probably from CPU; no failed turn | [earlier](outside-check-3.md) | |
| A simulated year without the seed | no slice lost | none | [earlier](outside-check-3.md) | |
| Slowdown at a launch: claim to be late, acknowledge early, read nothing | 1.5 | **1.9, 1.8, 1.6** | cc8566f | `make hostile`, on a shared machine |
| The same in a settled swarm | 1.5 | **7.3, 5.0, 2.1** | cc8566f | the same |
| The other seven attacks, in both | 1.5 | at most 1.3 | cc8566f | the same |
| Rotten copies are repaired | 300 | 12 to 34 | earlier | `lab rotten-copies` |
| A donor that lacks a tenth is caught in 5 minutes | 99% | 238 of 240 | [earlier](../cheap-audits.md) | |
| A ban; a lowered cap; a new swarm's floor | 10, 60, 90 | 0.05, 3.2, 27 | earlier | |

## Links

These are from before the last change, and [their page](../one-governor.md) has the commits. The first three are of `lab home-links --links kernel`, and the rest of `make household`.

| | target | figure |
|---|---|---|
| p99 excess over that on `true-size`; the same at 2% loss | 1.15, 1.4 | 1.05, 1.17 |
| Over libtorrent's | 0.5 | 0.41 |
| Calibrated links against these | within 20% | 0.88 to 1.02 with earlier schedulers; **0.73** and 0.88 in the one later pair |
| A slice at 2% loss, dialled and punched | 3 | 2.6, 2.9 |
| Delay added to the household, p50 and p95, ms | 25, 80 | 12, 18; **27.5** at p50 with both directions full |
| A call's packets lost | 2% | 0.9% |
| Our use of an idle uplink | 90% | 94% |
| The household's own upload | 80% | 94%; **72%** with a 10 ms buffer |
| A download on 300/10, Mbit/s; cores for a gigabit | 260, 2 | 269, 1.3 |

## Downloads, engines and trackers

| | target | figure | commit |
|---|---|---|---|
| `pull --all` over curl | 10% | 2 to 6%; **two runs of six missed** on a busy machine | earlier |
| Bytes from the web, where peers can serve | 10% | 1.2% | earlier |
| p99 stall with a web server, over the whole file's time: 1, 20 and 150 chatters | 1 | **0.94 to 1.10**, 0.99, **void** | earlier |
| Second turns' stall with the idle link used | a third less | simulated only: the median is 0 either way, and falls by two thirds where a slice is needed | [earlier](../idle-link.md) |
| The estimate of the wait | within 30% | **off by twice** on one model | earlier |
| Speed on a GPU | 95% | **not measured**: we had none | |
| A hybrid's second turn; a model of 80% of RAM; many messages | 15%, 90%, 90% | 5% (**15.2%** after many short messages), 125%, 94% | earlier |
| One tracker, 50,000 peers: p99 lookup, memory (`make load-test`) | 50 ms, 2 GB | **262 ms**, 1.5 GB; 25 ms at ffbaa93 on another day | cc8566f |
| It has caught up after a restart with an empty disk | 60 | 60, having ordered nothing | cc8566f |
| Six trackers, 150,000 peers; after a kill; after a restart | 50 ms | **54 ms and 4.9 s; 207 ms and 3.2 s; it did not come back** | [two runs](tracker-overload.md) |
