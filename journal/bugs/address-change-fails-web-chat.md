# A chat with a web model failed when the laptop got another address

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** The address changed in the middle of a reply. No request reached the server for 62 s, and the chat failed.

**Cause.** Up to 16 idle connections from the old address were kept, and each try waited 15 s on one of them.

**Fix.** A request that times out closes all idle connections. That needs no watch on the machine's addresses, and also covers a router that has forgotten its flows.

**Cost.** The first try after a change still waits for its timeout. Idle connections to other servers are closed too.

**Test.** `TestASilentConnectionTakesTheIdleOnesWithIt`.
