# A stranger's QUIC handshake can hold 0.6 MB, and not the 0.4 MB that SECURITY.md gave

**Open.**

**Found by** the first test that measured that figure on a real process.

**How it showed.** A hundred handshakes each went beyond the limit on frames, and then sent 300 more packets. Each held 0.57 to 0.59 MB of a real tracker's or seed's live heap.
So the 1,024 handshakes that a server allows can hold 600 MB, for 10 s at a time. That is within [the limit of the whole node](../../SECURITY.md#what-a-whole-node-can-hold).

**Cause.** The QUIC library cannot close a connection in mid-handshake, so the guard halts it until it times out. The library meanwhile queues 256 of its packets, which take 0.39 MB. The figure had left out the connection itself, and 32 packets that wait for keys.

**What was tried.** The socket dropped the packets of a halted connection, by their connection id. An attacker who paced its packets then held 0.2 MB. But one who sent them in a burst had them queued before the connection was halted, and held up to 0.49 MB. That is no bound, so it was not kept.
Letting the handshake go on would be worse, since the library then keeps up to 16,000 frames for each of two sets of keys. A fix needs a change to the library: a shorter queue until the handshake has ended, or a way to close it.

**Meanwhile,** give a tracker or a seed the memory that SECURITY.md names for the whole node.

**Test.** `TestAQUICHandshakeHoldsLittleOfARealServersMemory` fails above 0.65 MB, and is expected to fail at 0.4 MB.
