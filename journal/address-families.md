# Reach for each address family

**Decision.** A node has a reach in IPv4 and one in IPv6. Its tracker session uses IPv4 if it can, and tests that. For a punch over IPv6 each end states its own address in the call.

## The problem

A node had one reach and one observed address. So chatters that had only IPv6 were told to punch to the IPv4 addresses of dual-stack homes, and the tracker relayed 68% of their bytes.
Two homes behind carrier NAT counted as symmetric, and never tried the IPv6 that both had. Now the tracker relays nothing in the first case, and the second gets a punched path (`TestEachAddressFamily`).

## Options

Only the last was built.

| option | for | against |
|---|---|---|
| a second session, over the other family | every address is observed | twice the sessions and dial-backs at a tracker, and useless if the tracker has no IPv6 |
| punch to the addresses that a peer advertises | no new field | a machine sends from a temporary address that changes daily, and a firewall opens only for that one |
| **each end states the address that it would send from** | works with any tracker | nobody has checked it, so it has the quota and the one second of any stated address. It fails behind NAT for IPv6 |

An open IPv6 port beside IPv4 is not tested, and need not be: a dial tries it before the punch. IPv4 beside IPv6 cannot be stated, because of its NAT.
That is why a session that began over IPv6 moves, and why a tracker that sees IPv4 is believed before one that could dial IPv6.
