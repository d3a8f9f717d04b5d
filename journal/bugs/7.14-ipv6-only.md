# A firewalled node with only one IPv6 address never dialled IPv6

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** Everything went through the tracker's relay, and with no relay the chat failed, though the seed's IPv6 port was open.

**Cause.** Whether the node had IPv6 was read from the addresses that it advertised, and such a node advertises none.

**Fix.** Its public address counts too.

**Test.** `TestANodeWhoseOnlyAddressIsIPv6DialsIPv6`.
