# Swarms drawn from all that a scenario can say

**Decision.** `kestrel-lab draw` combines several models, recorded routing, long replies, small caches, leaving chatters, far and lossy links, liars, churn and events.
A small cache's forced refetches count against the simulated swarm alone, since the perfect swarms are a fixed yardstick. This stands. The aim was a p99 ratio of 1.6 with no swarm over 3, and the second half is missed. [On packets](hard-swarms.md), harder swarms were far worse.

**Problem.** The scripts' swarms have short replies and one or two troubles each. On other workloads p99 was up to nine times a perfect swarm's.

## The result

Simulated at 18bb91c8 with no profile, on swarms that had never been run:

    kestrel-lab draw fresh --seed 7701 --seeds 40 --max-gb 60 --traces traces
    kestrel-lab sweep fresh --no-profile

| | p99 ratio |
|---|--:|
| all 40; the mean ratio is 1.26, and no turn failed | 1.25 |
| the 30 that have no small cache | 1.37 |
| the worst: 49 s against 3 | 16 |
| the seventh worst, and the last over 3 | 3.5 |

**That is no gain over anything.** We changed the instrument, and no rule, for these swarms, and another 40 may give a very different sum. Our first 40 gave 2.1.

The table's perfect swarms had small caches too. That made our ratios better by changing their definition, so we undid it. **The same 40 swarms then gave 1.37,** with a mean ratio of 1.32.

## What was behind the worst ratios

| swarm | cause | what we did |
|---|---|---|
| a cache a tenth too small: 670 s against 114 | The simulation fetched evicted experts again, and the perfect swarms did not. No swarm can spare a chatter that. | For a while both did, with the same order of eviction. Now it counts as excess again. |
| a model staged for 52 s at a slow seed: 183 against 2 | The perfect swarms took all of it to have left the seed. | Only what the seed could have sent counts. |
| a seed killed for 11 s, which cost 35 | The simulation left connections silent after a restart. Real nodes send resets. | Modelled. |
| all trackers down for 3 s, which cost 17 | The simulation let only a tracker that had caught up introduce peers. | Any tracker with a stream now does. Stand-ins are still not modelled. |
| the seed cut off for 20 s, and then both trackers killed: the worst above | The perfect swarms know nothing of events. | Nothing. A ratio to a few seconds cannot hold through an outage. |
| a new model among slow uplinks: 112 against 44, and 34 against 7 | Chats wait at busy holders of first copies. In one a fast donor idles, and in the other donors' copies take a fifth of the supply. | Nothing yet. It is the order in which a seed spreads a model. |
| rare slices of 13 MB on a few slow donors behind NAT: 95 against 16 | The perfect swarms know nothing of placement. | Nothing. |
| two new models at one seed: 284 against 151 | The perfect swarms give each model all of the seed's uplink. | Nothing, since the yardstick is defined so. |

[A regression over sixty changes](rules-that-stopped-paying.md#what-else-was-tried) found none that is worth over 3% on such swarms.

## No swarm can keep the worst ratio under 3

Seeds 8101 to 8148, with `--max-gb 60` and no traces, gave a p99 ratio of 1.59 at 20d33b70's scheduler. Eight were over 3, and we read each one's causes.

| swarm | p99, against the perfect swarm's | cause |
|---|---|---|
| 8113; 8103 | 97 against 2.4; 49 against 1.6 | A cache is up to a seventh smaller than what each reply uses, on a link of 100 Mbit/s. |
| 8126; 8110; 8121 | 5 against 0.5; 10 against 1; 11 against 3 | Round trips and last chunks on lossy links, over a yardstick of almost nothing. |
| 8128 | 47 against 7 | A third of a model was staged, with no profile. The perfect swarm takes that third to be just what the chats will want. |
| 8105; 8115 | 288 against 85; 48 against 15 | The few fast uplinks lose 0.5 to 1% of their packets, of which the perfect swarm knows nothing. In 8105 the seed also idles for 40 s, because it is spared for a holder's claimed uplink. |

We replayed the engines' asks through five orders of eviction. These are the seconds of downlink that go to fetching again.

| | least recently used | least often | often, fading | second-last use | knowing the future |
|---|--:|--:|--:|--:|--:|
| the worst turn of 8113 | 87 | 75 | 71 | 70 | 26 |
| of 8103 | 39 | 38 | 39 | 39 | 12 |
| all turns of the 48 swarms | 450 | 418 | 409 | 403 | 92 |

Even an eviction that knew the future would leave ratios of 11 and 7. A possible one gains a tenth, which does not pay for counts that the store would have to keep across restarts.

On 40 fresh swarms from 9401, the p99 ratio is 1.38 at d35ee637, and 1.35 with 20d33b70's scheduler. The worst is 20, which is 14.5 s against 0.7. All ten that are over 3 have a p99 under 25 s.

On 40 more from 9701, with `--max-gb 60` and traces, it is 1.18 at a4a0ec9d, and no turn failed. Seven are over 3, and the worst is 8.6, which is 14.4 s against 1.7. We read three of them, and found no new cause.
In the worst, two chats behind symmetric NAT wait 10 s at busy holders, in a new model's first seconds. In 9728 a second turn spends 40 s on bytes that its floor does not count, with a small cache. In 9738 last chunks cost 28 s, on lossy links.

## A wrong guess

We thought that a cache's size could be set last, and the drawing then looped for ever. Giving a group a disk adds a draw to each of its nodes, which changed their chats, so a swarm that had fitted no longer did. Every volunteer now has a disk from the start.
