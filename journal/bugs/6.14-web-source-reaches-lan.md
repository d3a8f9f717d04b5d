# An operator could have volunteers send requests into their own networks, by naming a tracker on loopback

**Fixed.**

**Found by** an outside test of security.

**How it showed.** The seed stood in for the dummy tracker, and a redirect sent the volunteer to its own router.

**Cause.** A swarm counted as local on the word of its invite.

**Fix.** A tracker must also have answered at such an address, now or earlier. Addresses of NAT64 and 6to4 are judged by the IPv4 address in them.

**Cost.** A newcomer to a swarm in its own network cannot use a web server there until a tracker has answered once.

**Test.** `TestADummyTrackerOnLoopbackOpensNoLocalServer`
