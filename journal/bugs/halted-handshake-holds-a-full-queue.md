# A stranger's QUIC handshake could hold 0.6 MB, and not the 0.4 MB that SECURITY.md gave

**Fixed.** Such a handshake now holds 0.22 MB.

**Found by** the first test that measured that figure on a real process.

**How it showed.** A hundred handshakes each went beyond the limit on frames, and then sent 300 more packets. Each held 0.57 to 0.59 MB of a real tracker's or seed's live heap.
So the 1,024 handshakes that a server allows can hold 600 MB, for 10 s at a time. That is within [the limit of the whole node](../../docs/contributing/threats.md#what-a-whole-node-can-hold).

**Cause.** The QUIC library cannot close a connection in mid-handshake, so the guard halts it until it times out. The library meanwhile queues 256 of its packets, which take 0.39 MB. The figure had left out the connection itself, and 32 packets that wait for keys.

**What was tried.** The socket dropped the packets of a halted connection, by their connection id. An attacker who paced its packets then held 0.2 MB. But one who sent them in a burst had them queued before the connection was halted, and held up to 0.49 MB. That is no bound, so it was not kept.
Letting the handshake go on would be worse, since the library then keeps up to 16,000 frames for each of two sets of keys.

**Fix.** We had thought that it needed a change to the library. But the socket can count a handshake's packets from the first one, and not from the halt. It passes on at most 96, under all of the connection's ids together (`transport/packetgate.go`).
A stranger can restart the first count of 24 only by pushing its id out of a table, which takes about 5 MB of packets before the library has read the first.

**Test.** `TestAQUICHandshakeHoldsLittleOfARealServersMemory` fails above 0.4 MB, and `TestAHandshakeGetsFewPacketsByAnyOfItsIDs` has the burst.
