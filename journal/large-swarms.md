# Being fast where copies are spread thin

**Decision.** The scheduler keeps its two principles, and five changes make them hold in large swarms: [an uplink sends one batch at a time](one-upload-window.md), the leading chat goes first,
a chat reckons its lateness from what its downlink might carry, a guess ranks behind an awaited slice, and [a layer's last chunks are asked of two sources](endgame.md). They stand, since f6eb299 and 770e477.
Since ea86ece7 [only a seed ranks a guess last](launch-night.md). The trials that lost are in d47914d, each behind a switch. [The third round's bars](third-round-bars.md) has the figures from the lab.

## The problem

The second scheduler was tuned on small, dense swarms. In swarms of the size that Kestrel is meant for, each donor holds a hundredth of the model, and there it was slower than the first: 61 s against 34 on `launch-night`.

The slowest turns of a large swarm are its first few, on the fastest downlinks. Nobody has counted the model's use yet, so those chats cannot prefetch. They go one layer at a time, and each layer needs a few
slices that have a dozen holders of 25 Mbit/s. So the cost is paid for each layer, 20 to 60 times in a turn: 0.3 to 0.8 s, against a round trip or two for a perfect swarm.

## What the first scheduler did right

It had a *pioneer*: one chat that went before all others while a model was new. We had taken that for a rule about seeds, and had dropped it. The principle behind it holds at every holder.
Chats that move through a model together all wait on the same few holders, while the holders of every other layer idle. If one chat goes ahead, the rest learn from its counts, prefetch, and draw on many layers at once.
Now a chat simply claims to be `LeaderS` later while it waits in a layer for which the swarm has no counts. No node elects it, and uploaders need no new rule.

## What each change gains by itself

Single runs differ by 10%, so we gave every switch a random value in each of 756 and then 901 simulated runs, and fitted their effects together. The swarms were drawn from 201 upwards.
Each figure is the change in the typical p99 excess that one switch makes, on average over the settings of the others.

| change | p99 excess | what it costs |
|---|--:|---|
| A downlink that has never been full counts as twice or more its peak, in reckoning lateness. | −4.3%, and −12% where donors are slowest | |
| The governor measures the downlink, and our own gauge is deleted. | −4.1% | |
| A batch is rounded down, so that it holds a link for less time. | −2.7% | 6% more messages |
| An awaited slice may come from the seed without waiting for a lookup. | −2.2% | 6% more bytes from the seed |
| The leading chat goes first. | −1.9%, and −4% in large swarms | |
| A guess ranks 5 s behind an awaited slice. | −1.9% | |
| Holders behind NAT no longer count as less worth dialling, and a source's other work no longer counts. | none; both rules are deleted | |

With the new upload window, the sums of p99 excess over those of 55b2be3 were 0.58 on 15 large swarms, 0.86 on 60 small ones and 0.88 on `launch-small`, all simulated. The lab gains more on large swarms,
because 55b2be3 also had a [fault that only the lab showed](one-upload-window.md#why-the-lab-was-twice-as-slow-as-the-simulation).

## What lost

| trial | result |
|---|---|
| Several helpers each pull one stripe of a scarce slice, so that it leaves a slow holder once. | 1.00. We had inferred that their copies were the waste. They are few. |
| A helper fetches on one wish, and not three. | 1.28 |
| Trackers push hot slices to idle donors as soon as chats use them. | 0.96 to 1.00, and the mean 8% better, for 24% more dials |
| A seed keeps its link for one leading chat. | The start of `launch-night` fell from 36 and 42 s to 30 and 35, but swarms that wait for their seed rose from 121 s to 155. |
| A chat dials every holder at once. | no gain |
| A late chat asks further ahead. | −5% where donors are slowest, and +7% elsewhere |
| Late asks move sooner, or turn stale sooner. | 1.0 to 1.1, and 1.25 on `cold-tail`; far worse at 0.7 s |
| An ask ranks higher as it ages. | worse |

## What is left

Where uplinks are slowest, a quarter of them still idles. It belongs to donors that hold no hot slice and have at most two chats as neighbours, and a copy costs the crowd nearly as much as it gives back.

At a launch, the leading chat gets about 80% of its downlink from the seed. Five or six other connections have bytes waiting beside it, and a link is shared equally among those. Holding them back idles the seed, as the table shows.
Our own transport could give one connection strict priority, but the lab's links are defined to share equally, so we could not measure that at scale.
[Gaps after common chunks](launch-night.md) later did it without idling a scarce seed.
