# A member can aim a few QUIC handshakes at a third party's IPv6 address, and a lying downloader can fill a router's buffer

**Open.**

**Found by** a review, and an outside test of the project's security.

**How it showed.** A member behind NAT stated a stranger's IPv6 address as its own, and chatters sent QUIC handshakes there.

**Cause.** A tracker that is reached over IPv4 never sees a peer's IPv6 address, so nobody can check it but by dialling.

**Fix.** Such dials are now rationed like those on a stand-in's word. From the members of one network, a node makes 8 a minute to any one network, and 64 in all, unless they find their peer.
To end them altogether, peers would have to prove their IPv6 addresses to a tracker, which needs a change of the protocol and a tracker with IPv6. That has not been tried. Letting the other end send first would not help, since it would then be the one that sends to an unproved address. Never dialling such addresses would take the direct path over IPv6 from every peer behind NAT, which is worse.
In virtual time, [a downloader that times its acknowledgements to deceive](../lying-to-the-governor.md#what-a-liar-can-still-do) keeps a queue of 243 ms at a node that has no other peer. Its round trips are those of a distant honest peer, so only a third party could show the queue.

**Meanwhile,** `kestrel ban` shuts out the network of a member who does either, and `max-upload` keeps a liar from filling the uplink.

**Test.** `TestAMemberCanAimFewDialsAtAThirdPartysIPv6Address` holds the ration, and `TestNoMemberCanAimADialAtAThirdParty` and `TestADownloaderCannotHideAQueueByTimingItsAcknowledgements` show what is left.
