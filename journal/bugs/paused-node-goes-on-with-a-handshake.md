# A paused node went on with a half-done QUIC handshake

**Fixed.**

**Found by** an outside storm, in which three paused nodes sent two to four UDP packets.

**How it showed.** A peer had begun a handshake, and the node's answer was lost. Four packets, about 4 kB, left up to 4 s after `pause` had returned. 82c33128 does the same.

**Cause.** A pause ended dials and streams, and an incoming handshake is neither. What a paused node receives is dropped, so the QUIC library repeated its answer until the handshake timed out.

**Fix.** Once a pause has closed its streams, and so told their peers, the UDP socket drops every write until the pause ends. The library has no way to end a handshake early.

**Cost.** A shared lock for each write.

**Test.** `TestAPauseSilencesAHandshakeThatAPeerHasBegun`, and the script `record/paused-node-goes-on-with-a-handshake`.
