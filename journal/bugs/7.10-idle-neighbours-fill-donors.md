# Twenty idle chatters of one network kept everybody else there from every donor

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** The next chat behind that address failed after a minute, while the donors did nothing.

**Cause.** A network may hold 20 of a volunteer's connections, and the next caller was refused however idle those were.

**Fix.** Before it refuses a caller, a node closes a connection that has carried no chunk for 5 s. It takes one from the caller's network, or from a network that has more than the caller's.

**Test.** `TestOnlyAnIdleNeighbourOfACrowdedNetworkGivesWay` and `TestAFullHostMakesRoomByClosingAnIdleConnection`.
