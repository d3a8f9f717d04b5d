# A member can aim a few QUIC handshakes at a third party's IPv6 address, and a lying downloader can fill a router's buffer

**Inherent.**

**Found by** a review, and an outside test of the project's security.

**How it showed.** A member behind NAT stated a stranger's IPv6 address as its own, and chatters sent QUIC handshakes there.

**Cause.** A tracker that is reached over IPv4 never sees a peer's IPv6 address, so nobody can check it but by dialling.

**Fix.** Such dials are now rationed like those on a stand-in's word. From the members of one network, a node makes 8 a minute to any one network, and 64 in all, unless they find their peer.

**What was tried.** Peers proved their IPv6 addresses. Each made a QUIC handshake to its tracker over IPv6, and the tracker passed on only addresses in the /48 that it had so seen.
The real programs ran in network namespaces, with a donor and a chatter that had IPv6 and were behind symmetric NATs, and no seed.

| case | as it is | with proofs |
|---|---|---|
| the donor states a victim's address | the victim gets 17 packets, of 22 kB in all | it gets none |
| the tracker has IPv6, and all are upgraded | direct | direct |
| the tracker has only IPv4 | direct | the tracker relays all 24 MB; with `--no-relay` **the chat fails** |
| the tracker has IPv6 and `--no-relay`, and is upgraded before the peers | direct | **the chat fails** |

So that was not kept: it fails chats that work today, and breaks G17. To excuse earlier builds would excuse the liar too, who can claim to be one.
No protocol can help a swarm whose operator has no IPv6, because the first IPv6 packet between two members must then go to an address that only a member has stated, whichever of them sends it.
The try did show that [the ration had a gap](same-router-escapes-the-ration.md), which is closed.

**The liar.** In virtual time, [a downloader that times its acknowledgements to deceive](../lying-to-the-governor.md#what-a-liar-can-still-do) keeps a queue of 243 ms at a node that has no other peer. Its round trips are those of a distant honest peer, so only a third party could show the queue.

**Meanwhile,** `kestrel ban` shuts out the network of a member who does either, and `max-upload` keeps a liar from filling the uplink.

**Test.** `TestAMemberCanAimFewDialsAtAThirdPartysIPv6Address` holds the ration, and `TestNoMemberCanAimADialAtAThirdParty` and `TestADownloaderCannotHideAQueueByTimingItsAcknowledgements` show what is left.
