# A network that had its share of a node's connections still displaced callers from other networks

**Fixed.**

**Found by** an outside test of the network's fixes.

**How it showed.** One network that held as many connections as a network may kept calling. Each call closed an idle caller from another network.

**Cause.** The node made room for a caller before it knew that it would refuse it, and counted only the caller's connections that were being served.

**Fix.** When it chooses whom to displace, the node counts every connection that the caller's network holds.

**Test.** `TestACallerThatHoldsOtherConnectionsDisplacesNoOtherNetwork`.
