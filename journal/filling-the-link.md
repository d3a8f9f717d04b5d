# Fetching the rest of a model while the engine is stopped

**Decision.** Once a reply shows that it keeps needing new experts, a chatter fetches the rest of the model at the lowest class, if all of it fits.
We call that a *fill*. This stands, but when each of its slices is fetched, and from whom, is now decided [as for any guess](guessing.md).

## The problem

`scenarios/lone-reply.yaml` has one chatter, idle donors, and the recorded routing of a 30 GB model. The engine stops 2,079 times in one reply, and at each stop the link idles for a
round trip. On a gigabit link the reply ended after 397 s, where downloading the file and then chatting takes 252. The ideal swarm pays the same round trips, so our margin never showed this.

**The limit.** The reply needs 76% of the model. A chatter that knew which 76% would end at 196 s at 1,000 Mbit/s, and at 624 s at 300. Without that knowledge, the best is a link that
never idles, and a fill that never delays a miss. At 1,000 Mbit/s the gaps are long enough to bring the whole model, so the limit is the download's 240 s and a little computing.
Anything better takes a guess at the routing.

## When to fill

A fill of a model whose chats keep to a few hot experts is nearly all waste: a chat in `launch-night` needs 2% of its 320 GB.

| sign of a flat model | why not |
|---|---|
| the swarm's counts | a lone chatter has none, and they list only what a quarter of chats use |
| the share of experts that the prompt used | a model with 4 hot experts of 16 looks flat |
| filling for as long as the chat has stalled | it stops as soon as it works, and does nothing between turns |
| **how often a token of the reply needs an expert that is new to it** | taken |

That rate, over the experts still unused, gives the chance that one of them is used in the next 250 tokens. The fill runs while that is over a half. The prompt is left out, since its tokens
come in one pass. We took the gaps in a prompt for few and short, but they cost [a trained model](trained-models.md#against-downloading-first) 3 to 4 s. So a first prompt that uses three quarters of the experts starts the fill too.

## Trials

All simulated. `lone-reply` shows the seconds to the end of the reply, over three seeds, and then the overfetch.

| | 1,000 Mbit/s | 300 Mbit/s |
|---|---|---|
| no fill | 397 to 398, 1.00 | 751 to 752, 1.00 |
| in any order, with a round trip and 0.1 s of the link asked for | 251 to 252, 1.31 | 750 to 757, 1.22 |
| the same with 0.03 s | 279 to 286, 1.29 | 735 to 742, 1.16 |
| **the flattest layers first, with 0.1 s** | 248 to 250, 1.31 | 743 to 744, 1.21 |
| the same with 0.08 s | 250 to 252, 1.31 | 732 to 734, 1.19 |

What has been asked for crosses the link ahead of the next miss, so a slow link wants less in flight and a fast one more. We kept the 0.1 s that the lowest class had already, and added no tunable.

Crowds were tried on drawn swarms 301 to 400, of which about 60 ever fill, and on `real-routing` with three seeds. Each figure is over that of the same swarms with no fill.

| sources | horizon in tokens | drawn: p99 excess, over all 100 | seed's bytes, where they fill | `real-routing`: p99 excess |
|---|---|---|---|---|
| any | 500 | 0.976 | 1.16 | 1.026 |
| load under 0.3, asks wait under 0.1 s | 500 | 0.974 | 1.06 | 0.997 |
| load under 0.1, asks wait under 0.03 s | 500 | 0.984 | 1.05 | 1.022 |
| load under 0.3, asks wait under 0.1 s | 250 | 0.978 | 1.06 | 1.003 |

The differences in p99 between these rows are within the noise. We expected the choice of sources to matter more: an uploader already serves the lowest class last, and the
test mainly spares the seed. Our first test of a source counted all the time that an ask waited there, which includes the wait behind the chatter's own asks. It would have stopped the
fill from a slow, idle seed, so only the wait for others counts now.

We did not claim the slices outright, as `pull --background` does. A claim costs a lookup for each slice that lacks supply, and turns to the seed when it stalls.
As guesses, they are picked from what each neighbour already has.

## One reply, in the lab

These are the seconds to the end of the reply in `lone-reply`, on seeds 101 to 103 with `--no-profile`. Every reply was right, and no run was void.
The bar is 3% over the better of 55b2be3 and downloading first, which is calculated for a link that is always full.

| | 1,000 Mbit/s | 300 Mbit/s |
|---|---|---|
| downloading first | 252 | 811 |
| 55b2be3 | 404, 402, 404 | 767, 767, 762 |
| the bar | 260 | 785 |
| f6eb299, side by side with those on one machine | 260.3, 246, 246 | 747, 746, 732 |
| **58808ff** | **249, 252, 251** | **752, 753, 750** |

One run just missed the bar, while twelve shared eight cores. On a machine with only three, the same seed took 247 s at 8904396. Overfetch is 1.3 on the fast link, and 1.2 on the slow one.

The lab does not time a first token, so we timed the stall of a reply that has only one. At 1,000 Mbit/s it is 87.4 s at 55b2be3 and 87.3 s at 58808ff, and at 300 Mbit/s 282.5 s and 283.1 s.

## What it costs a crowd

Whether a chatter starts a fill depends only on what its chat picks. On seeds 101 to 103, none does in `bad-night`, `cold-tail`, `donor-exodus`, `launch-small`, `no-trackers`, `rotten-copies`, `tight-repair` or `walled-in`.
Nor does any of the 4,000 in `launch-night`, on seed 101. So we ran only the other three in the lab, against a build whose `DefaultHorizonTokens` is zero. The bar is a rise of 5% in the sum of p99 excess.

| | chatters that fill | p99 excess with the fill | without it | the sums' ratio | overfetch with and without |
|---|---|---|---|---|---|
| `real-routing`, at `--slow 2` (8904396) | 101 to 121 of 150 | 82.4, 78.5, 100.7 | 82.7, 78.4, 101.3 | 0.997 | 1.07, 1.05 |
| `true-size` (58808ff) | 2 to 7 of 16 | 65.2, 65.6, 71.9 | 72.8, 65.5, 75.8 | 0.947 | 1.11, 1.05 |
| `home-links`, on calibrated links (58808ff) | 2 to 7 of 16 | 72.5, 67.9, 89.9 | 71.6, 69.7, 77.6 | **1.052** | 1.10, 1.06 |
| the same, on seeds 104 to 108 | | 54.8, 62.6, 60.9, 60.9, 66.3 | 60.0, 61.5, 60.8, 57.9, 68.8 | 0.989 | 1.07, 1.06 |

`home-links` misses the bar on its three seeds. Its p99 is the worst of 32 turns, and we take the miss for noise: over all eight seeds the ratio is 1.015, and in 80 simulated pairs of
those two scenarios the p99 ratio moves by −0.003 (−0.013 to +0.004). But the median excess was 1 to 4 s higher with the fill in all six pairs of seeds 101 to 103, though not on the later seeds.

On 117 simulated small swarms from 201 to 320, the fill changes the p99 ratio by −0.001, the mean ratio by −0.02, and overfetch by +0.07. In swarm 202 overfetch rises from 1.2 to 1.7, and p99 excess still falls from 103 s to 101.

## On llama.cpp, from end to end

    sudo go test -run '^$' -bench AFirstReply -benchtime 1x -timeout 90m ./test

That times `kestrel run` from its start on an empty disk, with real packets and a round trip of 50 to 60 ms. The model has 4.8 GB of random weights, in the shape of 12 layers of Qwen3-30B-A3B. Every reply of 260 tokens was the whole file's.
These are the seconds to its end in three alternating runs, on 8 cores, with the change of e5e614c on top of 44fa634.

| | 1,000 Mbit/s, from the seed | 300 Mbit/s, from the seed | 300 Mbit/s, from four peers |
|---|---|---|---|
| downloading first | 92.3, 91.9, 92.2 | 132.9, 133.2, 132.5 | 133.8* |
| neither fill nor [drafts](drafting-ahead.md) | 55.4, 53.8, 55.2 | 111.7, 109.7, 108.8 | 129.0, 128.4, 128.5 |
| the fill alone | 43.6, 43.6, 43.6 | 112.0* | 117.7* |
| drafts alone | 44.2, 46.0, 43.6 | | 107.4* |
| **both, as it ships** | **40.9, 40.4, 42.1** | **100.1, 99.5, 101.5** | **106.3, 97.5, 98.5** |
| the first token, with both | 23.0, 22.7, 22.9 | 65.3, 64.5, 64.3 | 65.2, 64.7, 64.4 |

A star marks a single run on a slightly earlier build. One more such run with both took 47.8 s at 1,000 Mbit/s.

The reply needs 962 slices. At 1,000 Mbit/s the fill alone brought 1,250 to 1,280, drafts alone about 970, and both about 1,190. So drafts gain nearly as much as the fill there, for almost no more traffic.

Two things flatter Kestrel here. The download is one TCP connection, which reached only 440 Mbit/s of the gigabit; on a full link it would end the reply after about 43 s. And this chat needs only three fifths of the model, where a real one needs three quarters.
