# Where the time goes

**Decision.** Work next on [the slow turns that come after the target's peak](the-second-group.md), which are behind symmetric NAT, and on wrong guesses. [The order of first copies](first-copies.md) has no more to give.
Judge every change to the scheduler [at the target's size](the-whole-target.md) too, since small swarms hid a loss of two fifths. This stands.

`kestrel-lab sim` prints these tables, and `kestrel-lab run` writes them to `phases.txt`. No turn in them was wrong or failed, and each column is one run.

## The main job

The *floor* is the time that a chatter's own downlink needs for the slices that its engine asks for, plus its computing. The *limit* is a perfect swarm: the same nodes, links and arrivals, with no overhead, which serves the latest chat first.

| first chats, in seconds | the target, on real nodes | the target's first 400 s, simulated | `flat-machines`, on virtual packets |
|---|--:|--:|--:|
| version; seed | c652f087; 102 | 581e4796, nearly; 8301 | 20d33b70; 8421 |
| chats | 10,000 | the 776 that ended | 24 |
| **a typical chat; the limit; the floor** | **375; 334; 309** | **262; 223; 201** | **115; 95; 76** |
| joined, since its start: half; 90%; last | 0.5; 1.4; 13 | 0.2; 0.2; 0.3 | 0.2; 0.2; 0.2 |
| the dense weights took | 42; 125; 270 | 26; 42; 66 | 17; 30; 33 |
| the prompt took | 256; 776; 1,852, from the start | 161; 222; 269 | 61; 119; 138 |
| the reply took | | 66; 107; 163 | 27; 45; 60 |
| the whole chat took | 375; 1,067; 1,991 | 262; 325; 396 | 115; 174; 213 |
| the same at the limit | 334; 1,018; 1,393 | 223; 292; 365 | 95; 150; 185 |
| it ended, on the run's clock | 1,001; 1,771; 3,017 | 335; 389; 400 | 198; 267; 275 |
| the same at the limit | 948; 1,727; 3,000 | 300; 361; 386 | 175; 247; 250 |
| **excess: typical; the slowest 1%** | **46; 417** | **58; 138** | **38; 46** |
| the same at the limit | 18; 55 | 20; 130 | 18; 19 |
| **the fastest 90% spend:** computing | 0.5% | 0.5% | 3% |
| receiving at the downlink's full rate | 85.5% | 78% | 66% |
| waiting for busy sources, or for want of a connection to idle ones | 6.8% | 12% | 25% |
| waiting for last chunks and round trips | 6.6% | 1.4% | 5% |
| waiting for the seed's first copy | 0.1% | 1.3% | 0.4% |
| receiving what they do not need, joining, and the disk | 0.5% | 7% | 1% |

[The real nodes' page](real-peers-at-the-target.md) has that run's other phases, its processors and disks, and what was not real. Its excess is over all 20,000 turns. The other two instruments give processors and disks no time.
A whole chat is within 1.1 to 1.2 times the limit. A typical chat's excess is 2 to 3 times the limit's.
The simulated version lacks [the two rules that came back](the-receivers-rules.md#the-second-removal), and has `BulkLossShare=0.12`.

**Why the last were last.**

- *On real nodes, a slower machine.* The 200 slowest turns all ran on one that was short of CPU. On the 34 least loaded machines p99 is 115 s.
- *In the simulated target, waiting for the seed.* The slowest 1% all have 2.5 Gbit/s, and arrived at 7 s on average. They need only 41 s of their own link, but the model takes 190 s to leave the seed.
  Of their 147 s of excess, 107 went to that, and 26 to guesses for which they had time to spare. A perfect swarm loses 130 s on them too.
- *In `flat-machines`, waiting for others.* [Demand equals supply](the-gap-in-flat-machines.md), so everyone queues. The last has the slowest downlink and a large need, and stays through the whole peak.

## The whole target in simulation

**None of these ran to its end.** [A later one did](the-target-to-its-end.md). A perfect swarm has about 60. These are the latest bounds on the p99 of all 20,000 turns, each from a machine of eight cores in up to 80 minutes.
The whole has about 183 TB, and the longest run had carried 120. No turn failed in any.

| scheduler; seed | at 200 s | 400 | 600 | 700 | 800 | when stopped |
|---|--:|--:|--:|--:|--:|--:|
| **299335b7; 9401** | 28.0 | 58.4 | 64.8 | 67.2 | | **67.6** at 740 s |
| a4a0ec9d; 9401 | 31.9 | 62.9 | 69.2 | 71.7 | 72.9 | 74.3 at 980 s |
| that, with the deaths described below | 40.4 | 69.9 | 71.5 | | | 74.6 at 780 s |
| a4a0ec9d; 9101 | 37.7 | 63.3 | 65.5 | 67.0 | 69.6 | 73.8 at 860 s |

Seed 9401's bound was rising by under 1 s in a hundred, but seed 9101's by 7, so that one would probably pass 80. The deaths cost at most 10 s of the bound, and 2 s by the end, where 30 are allowed.
What shipped is 299335b7's scheduler with a leeway for near sources, which in a trial gave 58.4 against 58.0 at 400 s. The next table is of the first row's 3,490 first chats that had ended, which leaves out the slowest links.

| seconds | half | 90% | last |
|---|--:|--:|--:|
| joining | 0.2 | 0.2 | 0.3 |
| the dense weights; the floor | 28; 24 | 43; 40 | 54; 40 |
| the prompt; the floor | 178; 165 | 296; 285 | 377; 357 |
| the reply; the floor | 76; 51 | 133; 97 | 220; 157 |
| **the whole chat; the limit** | **289; 268** | **424; 414** | **509; 481** |
| excess; at the limit | 40; 21 | 58; 39 | 156; 147 |

The fastest 90% spend 87% of their time receiving what they need, 0.5% computing, 5.5% waiting for busy neighbours, 4% on wrong guesses and others' slices, and 2.5% on last chunks and sources that they did not ask.
Two thirds of their excess comes in the reply. The slowest 1% arrived at 79 s on average, mostly on 2.5 Gbit/s, and lose 58 of their 117 s to the seed. A perfect swarm loses 86 s on them.

### An earlier version

**Its p99 was at least 87.5 s.** We stopped it at 940 s, after 115 of about 183 TB, when that bound was rising by 0.7 s in every ten.
These are the first table's simulated version on seed 9101, side by side on 32 cores. In one run the seed, a tracker and a fifth of the donors died for 20 s, at 140 s and again at 600 s. No turn failed in either.

| at, s | 200 | 400 | 600 | 700 | 800 | 900 | 940 |
|---|--:|--:|--:|--:|--:|--:|--:|
| p99 of all 20,000 turns is at least | 39.5 | 70.4 | 74.9 | 76.5 | 78.5 | 84.6 | **87.5** |
| the same with the deaths | 44.3 | 76.1 | 77.5 | **78.3** | | | |
| open turns, without deaths | 2,063 | 3,672 | 4,068 | 4,011 | 3,858 | 3,723 | 3,670 |
| the lateness of their slowest 1% | 61 | 60 | 63 | 66 | 70 | 81 | 88 |

**So the first 400 s do not give p99,** as we had believed. A second group of slow turns grows after the peak. [It is behind symmetric NAT.](the-second-group.md)
The deaths cost at most 6 s of the bound, where 30 are allowed.

The run with deaths was stopped at 720 s, and gave the fullest table so far. It has the 3,353 first chats that had ended, and so few of the slowest links.

| seconds | half | 90% | last |
|---|--:|--:|--:|
| joining | 0.2 | 0.2 | 0.3 |
| the dense weights; the floor | 28; 24 | 44; 40 | 68; 40 |
| the prompt; the floor | 186; 164 | 300; 282 | 393; 358 |
| the reply; the floor | 74; 51 | 130; 95 | 214; 158 |
| **the whole chat; the limit** | **292; 265** | **430; 414** | **521; 490** |
| excess; at the limit | 47; 21 | 70; 40 | 195; 143 |

The fastest 90% spend 85% of their time receiving what they need, 0.5% computing, 7% waiting for busy neighbours, 4.5% on wrong guesses and others' slices, and 2% on last chunks.
The slowest 1% all have 2.5 Gbit/s, and lose 76 of their 142 s to the seed. Among the 200 worst turns, those that began after 200 s have that link too, and lose about 70 s to busy neighbours while other holders idle.

## What only the full size showed

[Ten rules](the-receivers-rules.md) had cost nothing when they were left out of 132 small swarms. These are the target's figures, in seconds, for seed 8301.

| | lateness of open turns at 240 s, p99 | the 200th worst turn at 400 s |
|---|--:|--:|
| e4034fa7 | 114 | 77 |
| 11b1f86f: [one forecast](one-forecast.md), and the seed's shortlist | 84 | 71 |
| f8112311: without the ten rules, and with [first copies that overtake](first-copies.md) | 151 | 109 |
| the same, without the simulator's strict overtaking (216845dc) | 149 | stopped |
| 723093cb: f8112311 with first copies in the layers' order, which had a fault | over 200 by 300 s | stopped |
| **20d33b70:** f8112311 with the ten rules again | 115 | 78 |

The mean excess so far was 19 s at e4034fa7, 24 with one forecast and 26 without the rules. So one forecast trades the typical turn for the slowest, and first copies that overtake, or the simulator's overtaking, may give its gain back.

Without the rules, the fastest 90% lost 58 s in their replies and not 32, and 36 s to the wrong neighbours and not 16. Donors fetched half as much for others, and chats dialled less. We suspected the free dials of idle holders, [wrongly](the-whole-target.md).

- **500 chatters did not show it.** On half of `release-night` to 330 s, the tenth worst turn was 116 s at e4034fa7, 122 without the rules, and 133 with them and the other changes. That is within the luck of one seed.
- **We first blamed the simulator,** whose overtaking had doubled a small `launch-night`. The fourth row refutes that.
- **Nor did we see it at 180 s,** when all versions were within 5 s of each other. They part only once the model has left the seed, and the first chats should catch up.

On virtual packets, `flat-machines` with seed 8421 gave these p99 and mean excesses. Each row adds to the one above.

| | excess, s | delay added to a home's link at p95, ms |
|---|--:|--:|
| e4034fa7 | 56.9; 26.3 | 41 |
| [the leaner transport](thin-uplinks.md), [steady queues](steady-queues.md), and first copies that overtake | 51.7; 24.4 | 27 |
| **one forecast,** which is 20d33b70's scheduler | **46.2; 23.5** | 26 |
| without the ten rules | 46.4; 24.5 | 27 |
| that, with the deaths of `flat-outage` | 54.9; 28.3 | 26 |

## On kernel links

[The latest runs](the-slowest-turns.md#on-kernel-links) have 0.42 and 0.58 of 56a64e4b's. Before them 723093cb, which lacks the ten rules and has the faulty order of first copies, ran in turn with 56a64e4b on 32 cores. These are p99 and mean excesses for `flat-machines` at scale 1.

| seed | 8401 | 8411 | 8402 | 8412 | 8403 | 8413 |
|---|--:|--:|--:|--:|--:|--:|
| 723093cb | 61; 36 | 55; 29 | 45; 26 | 31; 18 | 41; 19 | 68; 26 |
| 56a64e4b | no figure | 116; 49 | 88; 39 | 73; 31 | 73; 31 | 93; 39 |

The host was busy during 56a64e4b's first two, of which one ran past the scenario's limit. The other four give 0.57 and 0.63. The earlier 0.52 and 0.60 were on other seeds, so **no further gain shows here.** The added delay fell to 24 to 27 ms.

**libtorrent's failure under loss was no fault of ours.** The lab's TCP is Cubic, which gets about 2 Mbit/s a connection at that loss. Given 1,500 s, libtorrent finishes. These are p99 excesses for `flat-half --fraction 0.5`.

| seed | 8311 | 8312 | 8313 |
|---|--:|--:|--:|
| **Kestrel,** 723093cb | 22 | 20 | 12 |
| libtorrent with BBR, in the same benchmark | cut off at 215 s | 93 | 66 |
| the same, on two shared cores | 101 | 119 | 81 |
| with Cubic, there | 480 | | |
| with no loss: Kestrel | 20 | 18 | cut off at 215 s |
| libtorrent with BBR | cut off | 117 | 75 |
| with Cubic, on two shared cores | 96 | 99 | 59 |

Kestrel's run that was cut off had one turn still open, where the same seed with loss had ended by 186 s. Its logs were lost, and it may have been a stall. On virtual packets, at 20d33b70, that seed ends within 180 s, with a p99 excess of 10 s.

## What stands in the way

- **The seed's 190 s.** No order can shorten them. The chats that wait for them are now within 20 s of a perfect swarm's, and they are too few to set p99.
- **Idle uplinks behind NAT.** At the simulated peak, fast uplinks that can be dialled carry 93% needed bytes. Those behind NAT are 63% of all capacity, and carry 66%. The scenarios' rules leave out [punching symmetric NAT](punching-symmetric-nat.md).
- **The instruments.** The whole target takes [about an hour of 32 cores](simulation-on-all-cores.md#on-32-cores) to simulate, by extrapolation, and only half of them are busy. Eight cores would need over two. A crowd that is large enough to show these effects has not run on packets with the governor.
