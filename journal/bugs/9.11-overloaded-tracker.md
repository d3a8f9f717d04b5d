# An overloaded tracker dropped a few peers

**Found by** load tests of [one tracker](../tracker-tail-latency.md) and of [six](../tracker-failover.md).

**How it showed.** Offered five times what it could answer, a tracker dropped 4 peers of 50,000.

**Cause.** An overloaded tracker drops requests at random, so a few peers are unlucky for the whole of a lease. Both ends then hang up.

**Fix.** A longer lease for everyone would keep every dead peer's session for as long. So a lease now grows only with the loss, which the gaps in the packets' numbers show, up to ten times.
A tracker that is overloaded also speaks to the peers that it has long not heard, since what it sends is not dropped. [Its wasted work](../abandoned-queries.md) and [its count of dead donors](overloaded-tracker-counts-dead-donors.md) have their own pages.

**What is left.** A peer that hears nothing for 30 s tries TCP, and if that is let in, the load test counts the move as a drop. That may be why two runs since have each counted 2 drops in 50,000, long before any lease could end.
With 150,000 peers on six trackers that had no CPU to spare, restarting one failed thousands of lookups. That run needs 46 machines, and has not been repeated. Run enough trackers that the rest can carry the swarm while one restarts.

**Tests.** `TestAPeerThatKeepsAskingKeepsItsSession` and `TestAnOverloadedTrackerSpeaksToPeersThatItCannotHear`.
