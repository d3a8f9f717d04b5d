# With no tracker, closing a jammed connection cut the only way to a holder behind NAT

**Fixed.**

**Found by** an outside test of [the fix for a suddenly slow holder](suddenly-slow-holder-delivers-nothing.md), which had made it likelier.

**How it showed.** The only holder was behind NAT and already connected, and the seed was off. Its uplink dropped to 3 Mbit/s, and the tracker died a second into the chat. The chat failed with no bytes in four runs of four.

**Cause.** The holder closed the jammed connection, and nobody was left to introduce the two again.

**Fix.** For 30 s after a punched or reverse connection has ended, both ends remember the other's address, since their NATs still pass its packets. A dial tries that address if no introduction has worked within a second. The chat now gets its reply.

**Cost.** Such a dial of a peer that has just died can take up to 3 s longer to fail. A connection that the holder had dialled unasked, or over TCP, still needs a tracker or a stand-in to be made again.

**Test.** `TestAPunchedConnectionIsMadeAgainWithNoTracker` and `TestAReverseConnectionIsMadeAgainWithNoTracker`.
