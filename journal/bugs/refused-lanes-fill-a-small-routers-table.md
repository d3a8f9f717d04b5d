# Lanes that a holder refuses are dialled again without end, which fills a small router's table

**Found by** an outside test of [bonded TCP](../bonded-tcp.md), before any release had it.

**Class.** Broken promise. E8: no router set-up is needed. H6: the owner's limit on connections.

**Trigger.** A chatter without UDP, on a line of 200 ms that loses 3% of its packets, pulls from one donor whose owner has set `max-connections` to 20.

**How it showed.** It dialled 1,049 connections in 100 s while 11 were open. They took 867 entries in its router's table, and as many in the donor's, since a router remembers a closed connection for two minutes.

**Cause.** A writer that TCP held back asked for more lanes every 2 s, and a refusal changed nothing. The node's own ration allowed 3,600 dials in two minutes. Lanes also came on top of a lowered `max-connections`.

**Fix.** After a failed dial a bond rests, for 2 s at first and up to two minutes, and then dials one lane at a time until one is accepted. A node dials its quota at most once more in two minutes. Below the default limit, lanes take only the places that connections leave free.

**Tests.** `TestLanesThatAreRefusedAreSeldomDialledAgain`, `TestALoweredQuotaClosesLanes` and `TestAnOwnerWhoLowersTheLimitOnConnectionsGetsFewLanes`.
