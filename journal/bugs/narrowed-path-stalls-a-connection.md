# A path whose MTU shrank under a connection held a chat up for 41 s

**Fixed.**

**Found by** an outside test of [the fix for a small MTU](small-mtu-blocks-quic.md).

**How it showed.** The path to a holder began to drop packets of over 1,280 bytes, as when a VPN takes over. Nothing came until the connection had timed out, so a chat with less patience than that would fail although the holder was in reach.

**Cause.** QUIC had found that the path carried larger packets. The library never goes back to smaller ones, and repeated the lost ones at their full size.

**Fix.** QUIC's packets stay at 1,232 bytes, which fits any path that can carry IPv6.

**Cost.** A transfer over QUIC takes up to 18% more packets, and about 1% more of the link goes to headers. On loopback the CPU for a gigabyte changed by less than the noise between runs. The holder must be upgraded.

**Test.** `TestQUICOutlastsAPathThatNarrowsToTheLeastMTUOfIPv6`.
