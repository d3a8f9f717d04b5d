# A network that had used up its share of a node's connections got more, and others lost theirs

**Fixed.**

**Found by** an outside test of the network's fixes.

**How it showed.** One address opened 45 silent streams of the proof protocol to a donor. It kept 37, and the donor hung up on 25 of its 40 idle neighbours.

**Cause.** When it made room for a caller, the node counted only the exchange neighbours of the caller's network, and so found none.

**Fix.** It counts that network's connections of every protocol. Another network gives way only if it has at least two more, or the caller's has none. The address now keeps 12, and all 40 neighbours stay.

**Test.** `TestACallerThatHoldsOtherConnectionsDisplacesNoOtherNetwork`.
