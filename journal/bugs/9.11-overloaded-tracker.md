# An overloaded tracker drops a few peers, and counts dead donors for three minutes

**Open.**

**Found by** load tests of [one tracker](../tracker-tail-latency.md) and of [six](../tracker-failover.md).

**How it showed.** With 150,000 peers, restarting one tracker of six failed thousands of lookups.

**Cause.** A tracker that drops packets cannot tell a dead donor from one whose reports it has dropped, so it waits for the session's lease to end.

**Fix.** None has been tried since those pages were written.

**Meanwhile,** run enough trackers that the rest can carry the swarm while one restarts.

**Test.** There is none in the suite. `make load-test` makes such a load.
