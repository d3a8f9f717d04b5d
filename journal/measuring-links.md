# Knowing a link's speed without being told

Nearly every decision needs one of two numbers: how much this node can send, and how much it can receive. Most of the gain since the baseline came from getting them right.

## The uplink's window

Priority needs a queue in the node, so only about one round trip's worth may be in the network.

| design | result (simulated, the first 40 s of `launch-small`) |
|---|---|
| Delay-based, aiming at 150 ms of queue (the baseline, 56d452d) | Full links, but the queue was as long as a requester's whole pipeline, so nobody could be favoured. A new model advanced at 200 Mbit/s. |
| Delay-based, aiming at 40 ms | The seed ran at 30 to 65%. Delay at a receiver's own downlink looks just like delay at the sender's uplink. |
| **Measured capacity × (2 round trips + 0.1 s); a flight that outlasts that stops counting** | The seed at 92 to 100%, and the order holds. It cannot spiral down, because a slow receiver costs the window only a moment. |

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

*Wrong guess 3: an old measurement is still good.* Copying may have gone over another network, as it does in the lab's start phase. Chats therefore count on at most 100 Mbit/s until they have seen more. Our first version
held copying itself to that, and the start phase took minutes instead of seconds.
