# A paused node goes on with a half-done QUIC handshake

**Open.**

**Found by** an outside storm, in which three paused nodes sent two to four UDP packets.

**How it shows.** A peer has begun a handshake, and the node's answer is lost. Four packets, about 4 kB, leave up to 4 s after `pause` has returned. 82c33128 does the same.

**Cause.** By reading, a pause ends dials and streams, and an incoming handshake is neither. What a paused node receives is dropped, so the QUIC library repeats its answer until the handshake times out.

**Why it is open.** No fix was tried. The node could drop its UDP writes once a pause has closed its connections.

**Test.** The script `record/paused-node-goes-on-with-a-handshake`. It does not show if `pause` takes longer than the handshake's timeout.
