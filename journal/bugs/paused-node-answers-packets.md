# A paused node still answered UDP packets, and went on with the dials that it had begun

**Fixed.**

**Found by** an outside test of the network, which saw a paused donor behind NAT send one packet of about 90 bytes.

**How it showed.** A peer dialled the donor at the address of its last connection, and was sent a refusal. A packet of an old connection was answered with a reset.
A dial that had begun before the pause went on repeating its handshake for up to 5 s, and could fall back to another way.

**Cause.** A pause broke the connections and refused new ones, but QUIC still saw every packet, and nothing ended a dial.

**Fix.** While a node is paused, its socket drops every packet before QUIC sees it. A pause cancels the dials in progress, and no other begins. The kernel still answers a TCP connection, as it would if nothing listened.

**Cost.** A peer that dials a paused node over QUIC learns that it is away a second or a few later than it did.

**Test.** `TestAPausedHostAnswersNoPacket` and `TestAPauseEndsTheDialsInProgress`.
