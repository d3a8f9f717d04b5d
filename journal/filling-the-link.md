# Fetching the rest of a model while the engine is stopped

**Decision.** Once a reply shows that it keeps needing new experts, a chatter fetches the rest of the model at the lowest class, if all of it fits
and only from sources that no other chat is using. We call that a *fill*. This stands.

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
come in one pass. So nothing is filled before a chatter's second token, and its first token cannot be delayed. The gaps in a prompt are few and short, so little is lost by that.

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

## On llama.cpp, from end to end

`BenchmarkAFirstReply` in `test` times it with real packets, with and without the fill and [drafts](drafting-ahead.md).
