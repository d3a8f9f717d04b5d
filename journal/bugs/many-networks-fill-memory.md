# Many networks together could run a node out of memory

**Fixed.**

**Found by** a review of the limits in SECURITY.md.

**How it showed.** One connection from each of 250 networks, each with an unfinished report, made a real tracker take 1.2 GB within five seconds. More networks would have taken more.

**Cause.** Memory was bounded for each connection and each network, but not for the whole node. A reading for this found three smaller holes too.

- A server could have thousands of QUIC handshakes in progress, each of which can hold half a megabyte.
- A tracker kept the queues of a closed session until its cookie had expired.
- A tracker's copy of a manifest went on waiting for the uplink after its peer had left, and then counted against no limit.

**Fix.** After each garbage collection the process compares the memory in use with [a limit](../../docs/contributing/threats.md#what-a-whole-node-can-hold). While it is over, it breaks the newest connections of the networks that hold the most.
The memory is measured, and estimates only choose the connections. If those are too few to explain the excess, none is broken. The QUIC handshakes in progress [are bounded](stalled-handshakes-shut-out-newcomers.md), and a session that ends frees its memory at once.
With its usual limit of 1.5 GiB, a tracker that 1,000 networks attacked took 2.1 GiB at its peak, and a newcomer's chat got the right reply meanwhile.

**Cost.** An honest load that needs more than the limit loses connections too, until the owner sets `GOMEMLIMIT`. A tracker with 50,000 peers took 965 MB, garbage included, and broke no connection under a limit of 1 GiB.
A QUIC caller has to prove its address, which takes a round trip, while 256 handshakes are in progress.

**Test.** `TestManyNetworksCannotFillARealNodesMemory`, `TestOnlyTheHeaviestSubnetsLoseConnectionsToTheMemoryLimit`, `TestHandshakesInProgressAreBounded`, `TestAClosedSessionHoldsNoMemory` and `TestAnAnswerStopsWaitingForTheUplinkWhenItsPeerLeaves`.
