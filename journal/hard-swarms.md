# Where we were worst, on packets

**Decision.** Changes for speed are judged on swarms from `kestrel-lab draw --hard`, on virtual links. Seeds 1001 to 1064 are for tuning, and others are kept unseen. `flat-machines` is only a guard. This stands.

**Problem.** The gain of ed313c81 was fitted to `flat-machines`, where demand equals supply and every link is ordinary. [The drawn swarms](swarms-of-every-kind.md) had run only in the simulation, which has no transport, and their worst ratio there was 8.6.

## The draw

`--hard` adds each of these by its own chance: thin lines down to 8 and 0.5 Mbit/s, round trips to 400 ms, loss to 2% a link, buffers of 5 ms to 2 s, links with no UDP, NAT for up to 98%, a host at home, replies with hundreds of stops, and deaths at the peak.
Slices keep their 2 to 50 MB, and the model loses layers or experts until the swarm fits. It is a flag, since a number must go on giving the same swarm.

    kestrel-lab draw swarms --hard --max-gb 10 --seed 1001 --seeds 64
    kestrel-lab run swarms/hard-1001.yaml --links virtual --no-profile --out out/1001

A swarm takes about four minutes of one core. With 10 GB it has under 100 nodes, and its p99 is nearly always its worst turn. So these swarms find faults, and say nothing of [large crowds](the-target-to-its-end.md).

Two mistakes: at `scale: 1` the draw wrote each model whole before shrinking it, and filled the disk. And the first draw bounded only what chats need, although on packets the donors' copies cost as much.

## Where the time went

At b8300b2a, **the 60 tuning swarms that ended had a sum of p99s of 6,389 s, against a perfect swarm's 1,159.** We stopped the other four (1024, 1052, 1056 and 1059) after 1,000 to 2,500 s, with turns still open. No reply was wrong.
These are the five worst, in seconds, from one run each. The limit is the perfect swarm's time for the same chats.

| | 1022 | 1023 | 1054 | 1060 | 1008 |
|---|--:|--:|--:|--:|--:|
| **p99 excess;** at the limit | **2,110;** 10 | **873;** 20 | **520;** 0.2 | **474;** 9 | **377;** 0.4 |
| a first chat took: half; 90%; last | 29; 1,535; 2,176 | 27; 668; 888 | 24; 166; 563 | 127; 426; 497 | 9; 330; 383 |
| the same at the limit | 31; 69; 71 | 20; 35; 46 | 17; 44; 44 | 32; 156; 162 | 7; 33; 34 |
| the fastest 90%, on average: computing | 16 | 8 | 4 | 11 | 1 |
| receiving at the downlink's rate | 14 | 5 | 17 | 50 | 12 |
| waiting | 180 | 92 | 24 | 87 | 2 |
| the last chat waited: for its sources to send | 1,452 | 234 | 496 | 222 | 334 |
| for a slice's last chunks | 340 | 636 | 4 | 234 | 12 |
| for the seed | 246 | 1 | 0 | 13 | 27 |
| for another source, after one failed | 71 | 0 | 18 | 4 | 2 |
| what its link of 100 to 500 Mbit/s carried | 0.4 to 3 | 1 to 3 | 5 to 11 | | 4 to 10 |

**All five have chats with no UDP, on paths that lose packets.** So have three of the four that we stopped. Cubic takes each loss for congestion, and a chat had one connection to each source. The simulation could not have shown that, and nor could `flat-machines`.

The next worst fell into four kinds.

| kind | swarms; p99 against the limit |
|---|---|
| a cache that is smaller than a turn needs | 1014: 170 against 0.6. 1047: 50 against 0.2 |
| thin uplinks | 1053: 64 against 4. 1048: 57 against 4 |
| symmetric NAT, with few uplinks that can be dialled | 1027: 89 against 66. 1002: 55 against 26 |
| a new model at a busy seed | 1019: 61 against 18 |

## Beside 56a64e4b

That version has no virtual links, and emulated ones refuse loss, buffers and `tcp_only`. We took the first 16 swarms from seed 1001 on that have none of those, and whose chatters all arrive within 130 s.
They ran side by side on 32 quiet cores, three times for each version in turn. Four (1014, 1073, 1086 and 1101) did not end within the 240 s that we gave them, on either version. These are the others' p99 excesses.

| | 56a64e4b | b8300b2a |
|---|---|---|
| 1037 | 14.3, 14.8, 14.5 | **17.0, 15.7, 16.5** |
| 1182 | 5.8, 5.7, 5.7 | **7.0, 6.8, 7.4** |
| 1119 | 34, 35, 39 | 30, 29, 34 |
| 1145 | 25, 16, 26 | 6.7, 5.5, 5.6 |
| 1195 | 24, 25, 25 | 11, 13, 10 |
| the sum of the seven that are under 7 s | 27, 29, 26 | 25, 24, 22 |

So two had become slower, by 1 to 2 s. We did not find the change behind that, since the swarms above were losing hundreds of seconds.

## What was done

| cause | change |
|---|---|
| no UDP on a lossy path | [A stream is spread over many TCP connections.](bonded-tcp.md) |
| thin uplinks | [The governor follows any link,](no-floor-above-the-link.md) and chats spare the thinnest sources. [A longer route](a-longer-route.md) is no queue. |
| symmetric NAT | [A late chat may use a tracker's idle relay.](spare-circuits.md) |
| a busy seed | [Its slices go through idle uplinks,](first-copies-through-helpers.md) and [chats that reach a layer together](convoys.md) ask in different orders. |
| a reply's stops | [A miss is dealt among its sources,](a-miss-and-its-guesses.md) and waits behind fewer guesses. |
| outages | [A chat goes on within a second of its source's return.](what-a-fault-costs.md) |
| small caches; long lossy paths with UDP | Nothing. [No order of eviction](what-a-fault-costs.md), and [no larger window](long-lossy-paths.md), gained enough. |

Each page says what its changes gained. Many steps were measured on top of others and in one run, so only the sums below are firm.

## On swarms that nobody had seen

Nothing was tuned on seeds 7001 to 7060, or 8001 to 8060. Each swarm ran once on each version, since a virtual run repeats exactly. To bound the runs that collapse, we cut `limit_s` by 1,750 s, except at 8a26f17d.

| seeds 7001 to 7060, seconds | ed313c81 | 8a26f17d | ratio | a perfect swarm |
|---|--:|--:|--:|--:|
| **the sum of p99s** | 5,942 | **3,190** | **0.54** | 2,051 |
| in the 13 that have links without UDP | 2,909 | 1,002 | 0.34 | 562 |
| in the other 47 | 3,033 | 2,188 | 0.72 | 1,490 |
| the sum of means | 1,745 | 1,003 | 0.57 | |
| swarms over 10 s, and over three times a perfect swarm | 24 | 15 | | |
| the worst ratio among them | 481 | 448 | | |

No turn was wrong or failed. **The aim of 0.6 is met, and that of a worst ratio of 3 is missed.** The sum is set by a few swarms: the geometric mean of the ratios, with 2 s added above and below, is 0.73.
Three swarms got worse by over 15% and a second: 7046 from 21 s to 29, 7057 from 34 to 41, and 7027 from 0.6 to 2.1.

Seeds from 8001 ran at eb281b85, which still allowed 300 lanes, and [guessed too much in crowds](a-miss-and-its-guesses.md#the-horizon-in-a-crowd). In two of them ed313c81 left 32 turns unfinished, and eb281b85 had a p99 of 115 and 170 s.
The other 58 summed to 2,208 s against 3,532, which is 0.63, and a perfect swarm has 1,596. Two got worse by about 4 s.

These five lose most to a perfect swarm now. The causes are those of the slowest turn.

| | 7019 | 7051 | 7041 | 7007 | 7022 |
|---|--:|--:|--:|--:|--:|
| **p99 excess;** at the limit | **268;** 103 | **220;** 59 | **127;** 20 | **248;** 169 | **69;** 2 |
| the same at ed313c81 | 269 | 380 | 126 | 397 | 559 |
| a first chat took: half; last | 250; 301 | 217; 269 | 24; 198 | 135; 259 | 58; 98 |
| the same at the limit | 105; 135 | 83; 98 | 22; 154 | 118; 180 | 29; 54 |
| the fastest 90%, on average: computing; receiving; waiting | 6; 23; 224 | 6; 40; 163 | 2; 26; 10 | 9; 4; 117 | 24; 7; 30 |
| the slowest waited: for its sources to send | 63 | 192 | 11 | 84 | 63 |
| for a slice's last chunks | 128 | 12 | 9 | 2 | 4 |
| for the seed | 72 | 3 | 0 | 143 | 0 |
| for bytes beyond its floor | 0 | 0 | 108 | 0 | 0 |

## What stands in the way

Of the 15 swarms that are over three times a perfect one:

- **Five have a cache that is smaller than a chat needs.** They include the worst ratio, 54 s against 0.12, of which 41 s went to bytes beyond the floor. The perfect swarm has no cache, and [even an eviction that knew the future](swarms-of-every-kind.md#no-swarm-can-keep-the-worst-ratio-under-3) left ratios of 7 and 11.
- **Six have links without UDP.** A lane's rate is Cubic's, [the lanes are limited](bonded-tcp.md#what-still-stands-in-the-way), and no punch crosses TCP. The perfect swarm knows of none of that.
- **Four wait at their sources,** with 13 to 39 s against 2 to 3: 7011, 7046, 7054 and 7058. We have not traced them, nor 7019, which gained nothing. They are the place to begin.

## The guard

These are the p99 and mean excesses of `flat-machines`. On kernel links the versions ran in turn on 32 quiet cores, with `scale: 1` and `limit_s: 660`. No turn was wrong or failed.

| | seed 11101 | seed 11102 | seed 11103 |
|---|--:|--:|--:|
| kernel links: ed313c81 | 28.1; 16.5 | 34.1; 19.5 | 37.6; 19.1 |
| 3c35431d, which still guessed too much in crowds | 28.1; 16.2 | 35.2; 19.5 | 41.5; 19.5 |
| delay added at p95, ms: before; after | 30.0; 28.7 | 30.5; 28.6 | 29.6; 28.2 |
| a tracker's CPU, s: before; after | 2.9; 15 | 3.0; 14 | 2.6; 26 |
| virtual links: ed313c81 | 27.0; 15.5 | 31.7; 18.6 | 35.0; 18.8 |
| e03f063b | 26.8; 15.1 | 33.6; 18.5 | 36.6; 18.4 |
| a perfect swarm's p99 | 11.5 | 12.6 | 11.7 |

**So p99 is 4 to 5% higher, which three seeds cannot tell from luck,** and the mean is level. We have not shown that it is no worse.
A tracker's CPU rose with its share of the bytes, which went from 0.01% to between 0.2 and 1.3%. We take [spare circuits](spare-circuits.md) to be the cause, and they gain nothing here.
