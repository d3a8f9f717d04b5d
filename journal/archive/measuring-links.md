# Knowing a link's speed without being told

**Decision.** The first scheduler measured a link's speed from the chunks that it moved, and sized its upload window by that.
This no longer stands: [the governor](../one-governor.md) now supplies the rates, and [the window is another](../one-upload-window.md).

Nearly every decision needs one of two numbers: how much this node can send, and how much it can receive. Most of the gain since the baseline came from getting them right.

## The uplink's window

Priority needs a queue in the node, so only about one round trip's worth may be in the network.

| design | result (simulated, the first 40 s of `launch-small`) |
|---|---|
| Delay-based, aiming at 150 ms of queue (the baseline, 56d452d) | Full links, but the queue was as long as a requester's whole pipeline, so nobody could be favoured. A new model advanced at 200 Mbit/s. |
| Delay-based, aiming at 40 ms | The seed ran at 30 to 65%. Delay at a receiver's own downlink looks just like delay at the sender's uplink. |
| **Measured capacity × (2 round trips + 0.1 s); a flight that outlasts that stops counting** | The seed at 92 to 100%, and the order holds. A slow receiver costs the window only a moment. |

## The capacity

*Wrong guess 1: take the highest rate seen.* Chunks that share a link finish together, so that overstated a 100 Mbit/s downlink by 40%. The node then asked for too much, everything looked late, and
moved chunks came twice: such nodes lost 60 s a turn on `cold-tail`. Now a gauge times laps, and counts only chunks that both began and ended within one.

*Wrong guess 2: then it is a safe lower bound.* It is, if the times are right. For a downlink they were too cautious: a source's first batch had waited in its queue for who knows how long, and never counted. So each
batch now says how long its ask waited. For an uplink they were too bold, since receipts bunch on their way back. We found that only in the lab, by logging each node's estimate:

| true Mbit/s | estimate, 30th to 90th percentile |
|---|---|
| 25 | 27 to 38 |
| 500 | 487 to 587 |
| the seed's 1000 | 1797 |

With 10% too much, a queue stands in the network and the node has lost its say. Adding 80 ms of doubt to each lap, and sinking towards the rate at hand while flights outlast the window, took `launch-small` from
67 s and 59 s to 46 s and 53 s (seeds 1 and 3, in the lab).

How long a flight may count, in windows, then mattered too (lab, the same seeds):

| 1.05 | 1.25 | 1.6 |
|---|---|---|
| 46.4, 52.9 | 39.7, 49.9 | 36.2, 44.5 |

The last column also has the changes below. We use 1.5: an uplink whose receivers are all slow gives up a third of its speed, but then nobody is waiting for it.

*Wrong guess 3: an old measurement is still good.* Copying may have gone over another network, as it does in the lab's start phase. Our first remedy held every uplink to 100 Mbit/s, and the start phase took minutes instead of seconds.
Our second lowered the estimate after any flight that was three times too slow. Jitter set it off, and left 500 Mbit/s donors believing in 200 to 270, and the seed in 171. Now the first chat after a long
pause measures the uplink afresh, and a flight must be half a second later still.

*Wrong guess 4: a ping times the round trip.* On `cold-tail` the slowest turns were on the slowest links, and lost a third of their time, which no simulation showed. Logging each chatter in the lab showed that one in four believed its downlink
1.4 to 2.2 times too fast, and that just those fetched up to a quarter of their chunks twice. Their round trips read 1 to 5 s. The answer to a ping had gone out in one write with the first batch, and an emulated link delivers a write's small frames with
the chunks that follow them. A gauge takes a chunk to have begun a round trip after its ask, so whole batches seemed to cross in no time. A full modem would do the same on a real link.

Now that answer is written by itself, and the gauge trusts no round trip beyond twice the node's shortest (18f7bfd). On the first 150 s of seed 3, one chatter in a hundred then overstated its downlink by more than a tenth.

## When every receiver is slow

*Wrong guess 5: the window cannot spiral down.* We tried a crowd unlike any standard scenario: 50 chatters and 30 donors, all on 20/5 Mbit/s links with 60 ms of delay. Every receipt was late, the seed took
that for a queue of its own, and settled at a twentieth of its uplink. Simulated p99 excess, on two seeds where two are given:

| | slow crowd (ideal 1.2 s) | half of `launch-small` |
|---|---|---|
| No remedy | 331 | 25.8, 34.5 |
| One prompt flight shows that the link has no queue | 107 | 92, 108: links share by connection, so small flights are always prompt |
| The seed probes, sending more for 3 s, whenever a flight is late | 85 | 32.9, 39.6: each probe upsets its order |
| All nodes probe (for 1.5 s; the seed alone gave 128) | 157 | |
| The seed probes when 45% of flights are late | 219 to 233 | 26.2, 33.7 |
| **The seed probes when 30% are** | 93, 86 | 28.5, 34.2 |

The probe turned out to ruin the front of a large crowd, and [was replaced](pioneer.md#where-a-pioneer-does-harm).

That replacement lost a case, as a review of its test found: receipts that take a second whatever the load left a seed at 14 chunks a second of a possible 500. A seed now notices a receipt that is late although its link
carried almost nothing else, and counts that lag as round trip until one comes quickly. It then sends 460, and the old test is back.
