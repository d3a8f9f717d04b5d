# One crawling connection to a web server failed a chat

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** One answer came at a packet in 8 s, while the server answered all else at once. The chat failed with `no reachable holder`.

**Cause.** Each byte reset the watchdog, and a chunk that has been requested is never asked for again.

**Fix.** An answer that brings under 32 KiB in 20 s of waiting ends early, like one that has only the start of its range. The existing code then asks for the rest, on another connection. Failing the request instead would have dropped a server that is merely slow; this way no byte is lost, and the owner's own cap does not count as waiting.

**Cost.** A server that is that slow on every connection gets one more request each 20 s for each of them.

**Test.** `TestTheRestOfACrawlingAnswerIsAskedForAgain`.
