# One-byte QUIC frames cost a node 200 times their window

**Fixed.**

**Found by** a review, and measured by an outside test of the project's security.

**How it showed.** Four connections that filled their windows behind a gap took 1.7 GB of a donor's memory.

**Cause.** Flow control counts bytes of data, but the QUIC library keeps an object for each frame. Our fork has no newer version. The original library, at 0.67, keeps them too, and lets nobody replace its congestion control.

**Fix.** A guard reads each connection's trace of received frames. It closes a connection that has more than 256 unread frames and one for every 400 unread bytes, or more than 256 frames in its handshake. The same attack now costs 4 MB.

**Cost.** The trace takes a few allocations for each QUIC packet, and 3 kB for each connection. `BenchmarkCost` shows no clear change in CPU for a handshake or a short message. Its cost at a gigabit has not been measured.

**Test.** `TestAStreamOfUnreadTinyFramesIsClosed` and `TestTheGuardTellsHonestFramesFromCostlyOnes`. The script `tiny-quic-frames` measures it on real processes.
