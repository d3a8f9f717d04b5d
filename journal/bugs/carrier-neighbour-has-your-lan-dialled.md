# A stranger behind the same provider's NAT could have a chatter dial any address in its home

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** A donor listened at 192.168.1.200:9100 in its own home. A chatter in another home opened TCP to the printer that had that address there, and sent it a TLS handshake.

**Cause.** An equal public address was taken for the same router, so the private addresses that the peer stated were dialled like proven ones.

**Fix.** There is one way to dial any address that only the peer has stated: QUIC alone, for a second, within the ration for unproven addresses. Addresses that a peer has announced on the LAN, or that the user has named, are dialled as before. Not dialling such addresses at all would cut off a real housemate where multicast is filtered and the router has no hairpin NAT.

**Cost.** Two machines in one home, with `no-lan` and with UDP blocked between them, need `kestrel config peer`. Any address in the home can still be sent the opening packets of QUIC, eight times a minute.

**Test.** `TestAnUnannouncedLANAddressGetsOnlyARationOfQUIC`.
