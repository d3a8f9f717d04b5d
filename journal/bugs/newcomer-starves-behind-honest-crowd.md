# A newcomer's chat failed behind a dozen honest chats at its only holder

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** The seed was down, and twelve chats kept a donor's 5 Mbit/s busy. A newcomer's chat got no chunk from that donor, and failed with `no reachable holder` after 62 s.

**Cause.** [A starving chat](../starving-chats.md) gains urgency, but that travels only in a `Request`. One was sent only with new asks, cancels or a receipt, and a chat that gets nothing has none of those.
Its guaranteed share of the uplink would have taken minutes to bring a chunk.

**Fix.** A starving chat repeats its urgency every 2 s to each source that owes it chunks. The same chat now answers after 66 s.

**Cost.** It takes one short message for each such source in 2 s. In 16 simulated swarms the p99 ratio stayed at 1.582. Only the downloader must be upgraded.

**Test.** The story of the besieged source in `priorities.txt`, among the scheduler's scripts.
