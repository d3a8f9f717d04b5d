# A path with an MTU of 1,280 bytes, as behind many VPNs, carried no QUIC

**Fixed.**

**Found by** an outside test of the network, which saw it once, and then by a script.

**How it showed.** If the path dropped larger packets with no word, a newcomer's chat failed after a minute with `no tracker can be reached`.
If its own interface had that MTU, it reached the tracker over TCP, but no holder behind NAT, and so failed where no tracker relays.

**Cause.** The QUIC library pads its first packets to 1,280 bytes, which the headers of IPv4 and UDP make 1,308. It never tries a smaller size.

**Fix.** Connections begin with 1,232 bytes, as sessions with trackers always did. That fits in 1,280 with the headers of IPv6 too.

**Cost.** Both ends must be upgraded. Packets first grew from there if the path allowed, but [no longer do](narrowed-path-stalls-a-connection.md).

**Test.** `TestQUICCrossesAPathWithTheLeastMTUOfIPv6`.
