# An overloaded tracker drops a few peers, and the restart of one tracker among busy ones fails lookups

**Open.**

**Found by** load tests of [one tracker](../tracker-tail-latency.md) and of [six](../tracker-failover.md).

**How it showed.** Offered five times what it could answer, a tracker dropped 4 peers of 50,000. With 150,000 peers, restarting one tracker of six failed thousands of lookups.

**Cause.** An overloaded tracker drops requests at random, and a few peers are unlucky for the whole of a lease. The six trackers had no CPU to spare before the restart.

**What was tried.** A third part of this bug [is fixed](overloaded-tracker-counts-dead-donors.md). A longer lease would make the unlucky peers rarer, but not end them, and would keep every dead peer's session for as long. The run with six trackers needs 46 machines, and has not been repeated.

**Meanwhile,** run enough trackers that the rest can carry the swarm while one restarts. A peer that is dropped joins again by itself, and a lookup that fails is repeated.

**Test.** `TestAPeerThatKeepsAskingKeepsItsSession` shows a peer being dropped. `make load-test` makes such a load.
