# Who picks sources, whether to prefetch, and how many neighbours

**Decision.** Peers choose their own sources by gossip, prefetch likely slices, and keep up to 84 neighbours, with chunks of 256 KiB.
These choices stand, but they were measured with the first scheduler, which [has been replaced](../scheduler-design.md).

Three choices could not be settled by argument, so each side was built on 1aa8957 and run in the lab, with seed 1, on a virtual machine of 8 cores each. These are single runs, and like runs differ by 4 to 9 s.
No turn was wrong or failed. Each cell is p50 / p99 excess in seconds.

| | commit | `launch-small` | `cold-tail` | `real-routing` | its overfetch |
|---|---|---|---|---|---|
| the ideal | | 1.4 / 36.2 | 1.3 / 3.2 | 3.3 / 81.2 | |
| **gossip, prefetch, 84 neighbours, 256 KiB** | 1aa8957 | 4.4 / 40.3 | 6.1 / 19.6 | 33.1 / 96.6 | 1.043 |
| the tracker's trees | 79842e9 | 6.1 / 38.7 | 7.0 / 20.0, void | 36.8 / 114.9 | 1.044 |
| demand only | 462e5d0 | 6.0 / 60.6 | 7.1 / 21.2 | 31.8 / 122.5 | 1.009 |
| 30 neighbours | 453a590 | 4.6 / 48.6 | 8.7 / 23.1 | 23.5 / 104.3 | 1.043 |
| 1 MiB chunks | `--chunk-kib 1024` | 5.1 / 49.7 | 10.8 / 71.3 | 38.2 / 127.1 | 1.049 |

## The tracker's trees, or gossip

In the tree design nobody follows anybody. The tracker names the sources of each slice, the next six likely ones included: its holders, and those who asked just before.

We expected gossip to win clearly on speed, and on `launch-small` it did not. It wins on cost and on what it survives. Simulated, trees made 1.7 times the writes and 3.3 times the dials, because every slice
begins with strangers. In the lab a chunk cost 21 to 34% more CPU, the `cold-tail` run was void, and on `real-routing` the seed sent 10.1 copies instead of 7.8. Trees also stop when the trackers do. Gossip stays; the tracker still
finds the holders of cold slices, where gossip knows nothing.

## Demand only, or prefetching

Prefetching by the swarm's counts took 20 s off `launch-small` and 26 s off `real-routing`. We feared overfetch under flat, recorded routing. It is 4%, against 1% without.
On `cold-tail`, where nothing can be guessed, it neither helps nor harms. It stays.

## Neighbours and chunks

With 30 neighbours the p99 was 3 to 8 s worse everywhere, though `real-routing`'s median was better. Most upload is on a few fast peers, and fewer neighbours include fewer of those. We keep 84,
which leaves room for trackers and dials within a volunteer's 100 connections.

Large chunks lost everywhere, and by most on `cold-tail`: a 10 Mbit/s uplink needs 0.8 s for one, so a slow source holds up the end of every slice, and overfetch rose to 1.11. They did not even save
[messages](../lab-cost.md#what-did-not-help). Chunks stay at 256 KiB.
