# Swarms drawn from all that a scenario can say

**Decision.** `kestrel-lab draw` combines several models, recorded routing, long replies, small caches, leaving chatters, far and lossy links, liars, churn and events.
A small cache's forced refetches count against the simulated swarm alone, since the perfect swarms are a fixed yardstick. This stands. The aim was a p99 ratio of 1.6 with no swarm over 3, and the second half is missed.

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

## A wrong guess

We thought that a cache's size could be set last, and the drawing then looped for ever. Giving a group a disk adds a draw to each of its nodes, which changed their chats, so a swarm that had fitted no longer did. Every volunteer now has a disk from the start.
