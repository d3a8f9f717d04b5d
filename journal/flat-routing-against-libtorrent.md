# Flat routing, against libtorrent

**Decision.** We claim a seventh of libtorrent's p99 excess [on `flat-machines`](#on-flat-machines), where the bar is a third. This stands.
The first comparison, which comes next, missed that bar: b3648076 had 0.37 of the lab's rival, and 0.50 of the same rival without its prefetching, which is the stronger one.
There a median first reply stalled for 68 s, against 123 s after downloading the whole model.

## The problem

[The earlier comparison](one-governor.md) had a hot set, which real models lack. Without one a first chat needs half of the model,
so somebody might do as well with BitTorrent, either by streaming from it or by downloading everything first.

## The swarm

[`flat-launch`](../scenarios/flat-launch.yaml) is `real-launch` with real 5 MB slices, cut down to four cores. It has 12 chatters, 4 donors with churn, the same NAT, links a quarter as fast, and a model of 0.77 GB.
It was written before any run. Only its limit changed afterwards, from 600 to 420 s: a repair among so few donors may never end, and the lab waits for it.

The runs are of b3648076 and libtorrent 2.0.8, one after another on four cores of an AMD EPYC whose other cores were busy.

    kestrel-lab run scenarios/flat-launch.yaml --links kernel --no-profile --seed N [--system libtorrent]

| rival | what it is |
|---|---|
| deadlines | `--system libtorrent` [as it stands](../docs/contributing/links.md#the-bittorrent-rival). It prefetches what half of all chats have used. |
| no prefetching | The same, without the line `go p.prefetch(ctx, m, used)` in `lab/torrent/torrent.go`. That rule [had cost Kestrel dearly](guessing.md) on flat routing, so it seemed unfair to impose it. |
| whole first | In that place, `load` adds the torrent with every slice in `Keep`, and waits until `p.weights.Ready` holds for all of them. There are no deadlines, so libtorrent picks pieces in its own order. |

The last two were throw-away patches, and are not in the lab.

## Every run

Times are in seconds. A run has 24 turns, so its p99 is its worst turn. No turn was wrong or failed, and no run was void: the lag was 2 to 4 ms.
A perfect swarm's p99 excess is 3.0, 3.1 and 6.3 s on these seeds. One donor died on 171, two on 172, and none on 173.

| seed | system | p99 excess | mean excess | p50 stall | p99 stall | mean stall | first turns' p50 stall | overfetch |
|--:|---|--:|--:|--:|--:|--:|--:|--:|
| 171 | **Kestrel** | 34.9 | 11.2 | 42.3 | 196.3 | 50.7 | 63.6 | 1.26 |
| | deadlines | 100.9 | 26.7 | 14.3 | 241.7 | 66.2 | 109.8 | 1.25 |
| | no prefetching | 70.4 | 26.0 | 61.0 | 198.4 | 65.5 | 91.7 | 1.07 |
| | whole first | 143.5 | 26.1 | 0.5 | 284.3 | 65.6 | 106.7 | 1.21 |
| 172 | **Kestrel** | 32.3 | 12.1 | 34.2 | 222.7 | 52.6 | 80.4 | 1.26 |
| | deadlines | 96.8 | 26.7 | 14.3 | 242.1 | 67.2 | 110.8 | 1.26 |
| | no prefetching | 64.7 | 27.9 | 42.9 | 225.8 | 68.5 | 108.6 | 1.06 |
| | whole first | 106.8 | 27.0 | 0.5 | 278.0 | 67.5 | 117.4 | 1.21 |
| 173 | **Kestrel** | 47.5 | 14.0 | 42.9 | 221.7 | 54.5 | 58.6 | 1.14 |
| | deadlines | 111.2 | 36.8 | 21.3 | 271.6 | 77.4 | 130.9 | 1.29 |
| | no prefetching | 91.9 | 31.3 | 54.3 | 207.3 | 71.8 | 102.7 | 1.07 |
| | whole first | 126.4 | 43.6 | 0.5 | 287.2 | 84.1 | 143.7 | 1.23 |

## The wait for a whole first reply

These are stalls, as means of the three seeds. Computing the reply adds 1 to 4 s on either side.

| | the median chatter | the median floor | the slowest chatter | the largest floor |
|---|--:|--:|--:|--:|
| Kestrel | 68 | 47 | 214 | 182 |
| whole first, whose floor is the model over the downlink | 123 | 82 | 283 | 246 |

## What it shows

- **Prefetching flattered us.** Without it the rival's p99 excess falls by 27%. On the first two seeds, the rival as it stands would have put us within a hair of the bar.
- **The longest stall is no shorter than the stronger rival's:** 214 s against 211. Most of it is the floor of a 25 Mbit/s downlink. The mean stall is 23% shorter.
- **A whole download pays off later.** Its second turns do not stall, so its mean stall over two turns is 72 s against our 53. Longer conversations were not run, and would narrow that.
- Our worst turns on seeds 171 and 172 lost 21 and 23 s in queues, 11 and 4 s to slices' last chunks, and only 2 and 4 s to surplus.

The swarm is small, its seed has over a third of all uplink, and the model has only three layers. We tuned none of libtorrent's settings for it.

## With loss

The lab's rival now leaves out its prefetching wherever a model has no hot set. We tried it once on `flat-half --fraction 0.5 --seed 301`, on kernel links at d901340c, where every home loses 0.5% of its packets.
It finished none of its 24 turns within the scenario's 300 s, with deadlines or with priorities alone, and its chatters had received 3 GB. Kestrel's p99 excess there is 21.7 s.
That gives no ratio. The likely cause is Cubic, which gets about 2 Mbit/s a connection at that loss. uTP and a longer limit were not tried, so this may not be libtorrent at its best.

## On `flat-machines`

With BBR in place of `cubic` in `lab/kernel/site.go` [the rival finishes](where-the-time-goes.md#on-kernel-links). Kestrel at a4a0ec9d and the rival ran in turn, on kernel links at scale 1, with two runs side by side on 16 cores each.
*Priorities alone* is the rival without `set_piece_deadline` in `lab/torrent/peer.py`. Its limit was 620 s. No reply was wrong.

| p99; mean excess, s | seed 9851 | seed 9852 | seed 9853 | delay added at p95, ms |
|---|--:|--:|--:|--:|
| **Kestrel** | 41.4; 23.7 | 30.8; 18.5 | 48.4; 25.6 | 29, 31, 29 |
| Kestrel in `flat-outage` | 48.9; 27.2 | 35.2; 20.9 | 64.0; 30.3 | 29, 31, 28 |
| libtorrent, with deadlines | void: 275; 106 | 276; 90 | 302; 138 | 102 to 106 |
| with priorities alone | void: 316; 134 | 358; 123 | at least 337, with one turn unfinished | 102 to 103 |

The host was busy during the rival's first two runs, which lagged by 41 and 44 ms. The others lagged by 1 or 2. On the two valid seeds **the ratio is 0.14 for p99, and 0.19 for the mean.**
The deaths added 7, 4 and 16 s, where 25 are allowed.

The rival is at the best that we found, which may not be its best. We did not try uTP or a whole download first here, and did not trace where its time goes. With half of `flat-half`'s chatters the ratio was a fifth.
