# A ban in the tracker's own network broke every relayed connection

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** A chatter behind symmetric NAT failed, though neither it nor the donor was banned.

**Cause.** The caller's end of a circuit gave the relay's address to the check of bans, as if it were the donor's.

**Fix.** The ends of a circuit check only each other's id and invite. The relay checks both addresses.

**Test.** `TestABanOfTheRelaysNetworkDoesNotBreakItsCircuits`.
