# `max-connections` limited only callers

**Fixed.**

**Found by** an outside test of the owner's limits.

**How it showed.** A node with a limit of 4 was connected to 11 peers. A donor whose owner also pulled had 43.

**Cause.** The scheduler had a fixed limit of 84 neighbours, and a donor and its chatter each had their own.

**Fix.** Neighbours may take 84% of the limit, and a node dials only as many as would fit without displacing a source that is delivering. A donor and its chatter each have half of the limit.

**Cost.** Once its owner has chatted, a donor has 42 neighbours by default, and not 84.

**Test.** `TestNeighboursKeepWithinTheLimitOnConnections` and `TestSiblingsShareTheLimitOnConnections`.
