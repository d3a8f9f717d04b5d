# One lost packet made a pull over the LAN use up `monthly-cap`

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** The chatter's first multicast was lost. A pull of 128 MB from a host on the same LAN then failed at a cap of 50 MB.

**Cause.** The chatter dialled the seed by QUIC before it had found it on the LAN. Only a connection over TCP is exempt from the caps, that is decided once, and nothing dialled a neighbour again.

**Fix.** While a node is fetching, it dials such a neighbour over TCP, at the address from which that has announced itself. Only if the dial succeeds does it replace the old connection. It tries once for each announcement, so a firewall against TCP costs little.
Exempting the QUIC connection was rejected, since QUIC would follow the peer out to the Internet.

**Cost.** What came before the member was found still counts, and chunks that were on their way are asked for again.

**Test.** `TestAConnectionThatServesBadlyIsReplaced`, and the script `lost-announcement-bills-lan-traffic`.
