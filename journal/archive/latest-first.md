# Serve the chat that has waited longest

**Decision.** An uploader serves first the chat that has waited longest. The idea stands, but [a new scheduler](../scheduler-design.md) replaced this code.

**Problem.** In a flash crowd there is not enough upload. Shared fairly, as a link and the ideal swarm both do, the shortage falls wholly on those with fast downlinks: they get no more than
anybody, and their floor is low. But p99 excess is about the worst wait, and the least worst wait is an equal one.

**Design.** Each chatter works out its lateness, which is its wait so far less what its bytes cost on its own downlink, and states it in every request. An uploader keeps its queue to itself and
serves the latest first. Nobody coordinates, yet waits even out across the swarm, because whoever falls behind rises at all its sources at once. On half of `launch-small`, simulated,
the median first turn of the four link classes then lay between 25.7 and 27.6 s.

The price is the median: turns that would have been quick now share the wait.

**What it needs**, each of which we got wrong first:

| | without it |
|---|---|
| The queue must stand in the node, not in the network. | Links share by connection, and priority does nothing. See [measuring links](measuring-links.md). |
| A node must know its downlink. | A 500 Mbit/s node in a crowd measured 220, thought itself on time at 45 s late, and stayed last. |
| That knowledge must not fade during a turn. | Early arrivals at a tenth of `launch-night` ended 95 to 130 s late, and late ones 40 s. Keeping it, and taking copying out of the way, gave 79 s. |

**Tried and dropped** (simulated p99, half of `launch-small`):

| | |
|---|---|
| Probing: 0.4 s of top priority at all sources at once, to see the downlink at full speed | 46.1 s, against 42.0 s without. Each probe upsets the order for everyone, and once chunks said when they had set out, laps found the capacity without it. |
| A 50 s bonus for having spare uplink | 3 s better among honest peers, and 20 s worse with a quarter of them lying: one that never uploads always has uplink to spare. It is 10 s now. |
| A fixed 60 s for donors in a rush | Simulated, it cost 2 s. In the lab `cold-tail` went from 23 s to 39 s with it, as 200 donors pushed in ahead of the first chats. A donor now inherits the lateness of the chats that it serves. |
| Ageing at 0.3, 1 or 8 s a second, instead of 3 | Within noise, or worse. |

**Limits.** Lateness is a peer's own word. A liar is served first, up to a cap of 120 s, which honest waiting outgrows. A chatter of another model contributed nothing to a crowd, though the ideal counts
its uplink: 8% of all upload in `launch-small`. We [changed that later](lending.md).
