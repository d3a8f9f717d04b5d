# A member who named a peer's own router could aim that peer's dials at a third party without limit

**Fixed.**

**Found by** the try at [proving IPv6 addresses](9.17-dials-at-third-parties.md).

**How it showed.** A donor behind the same NAT as a chatter stated a stranger's IPv6 address, and the chatter dialled it as an address on its LAN. Such dials have no ration, and may use TCP, which breaks I11. Any member in the chatter's /24 can name that router.

**Cause.** Every further address of a peer behind the same router counted as a LAN address, even a public one in another network.

**Fix.** A public IPv6 address counts as on the LAN only if it is in one of the node's own /48s. Any other is dialled like that of a peer elsewhere: over QUIC only, and within the ration.

**Cost.** Two homes behind one carrier's NAT now try each other's IPv6 addresses a quarter of a second after their LAN addresses, and not at all if UDP is blocked.

**Test.** `TestAMemberBehindTheSameRouterCannotPassAThirdPartyOffAsItsLAN`.
