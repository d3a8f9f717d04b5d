# Throttled UDP failed a chat whose only holder was behind NAT

**Fixed.**

**Found by** a review of [the fix for holders that can be dialled](throttled-udp-fails-chat-though-tcp-works.md), and then shown on the real programs.

**How it showed.** A chatter's network passed UDP at 32 kbit/s. With the seed dead and one donor behind NAT, its chat failed with `no reachable holder`, although it took 5 s with UDP blocked. With two donors it worked.

**Cause.** The hole punch succeeded, so no relay was tried, and a link that delivers nothing was moved to TCP only if its peer answers dials.

**Fix.** If a node has had no chunk at all for 20 s while its user waits, and no link can move to TCP directly, one goes through a tracker, which is reached over TCP. That chat takes 21 s.

**Cost.** A very slow line, or a stalled holder, can put one link on a relay needlessly.

**Test.** `TestAPunchedConnectionCanBeReplacedByOneThatNeedsNoUDP`, and the script `links/throttled-udp-fails-a-chat-behind-nat`.
