# The last try through a relay failed if it was the holder's UDP that was throttled

**Fixed.**

**Found by** an outside test of [the fix for a throttled chatter](throttled-udp-fails-a-chat-behind-nat.md).

**How it showed.** The only holder was behind NAT, and its router began to pass 32 kbit/s of UDP to each address. A chat failed after 74 s with `no reachable holder`, although TCP worked.

**Cause.** The chatter reached the relay over TCP, but the holder dialled its own leg over QUIC.

**Fix.** A node that a tracker calls for a circuit tries TCP first, if one of its QUIC connections loses much of what it sends even at the governor's lowest rate. The chat now takes 63 s, in 3 runs of 3.

**Rejected on paper.** TCP for every such leg would slow relays on lossy lines. A flag in the call would need the chatter, the tracker and the holder all to be upgraded.

**Cost.** While a node has one such connection, its new circuits to others use TCP too.

**Test.** The script `links/holders-throttled-udp-fails-a-chat`.
