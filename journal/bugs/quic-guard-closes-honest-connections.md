# The guard on QUIC could close an honest connection that had many requests behind one lost packet

**Fixed.**

**Found by** an outside review of the network's fixes.

**How it showed.** A test that shows the guard 50-byte requests behind a gap had the connection closed after fewer than 300. A busy chatter sends that many in a few seconds.

**Cause.** The guard counted every unread frame as if it held a whole packet's buffer. The library gives a frame of under 128 bytes only its own bytes.

**Fix.** Five short frames now count as one. The same memory so allows over a thousand requests.

**Test.** `TestTheGuardTellsHonestFramesFromCostlyOnes`.
