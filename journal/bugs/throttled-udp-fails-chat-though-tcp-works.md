# A chat failed on a network that throttles UDP, although TCP ran at full speed

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** Behind a firewall that limits UDP to 32 kbit/s, a chat failed after 62 s with `no reachable holder`.

**Cause.** TCP was used only if QUIC's handshake failed. Handshakes fit through the limit, and chunks do not.

**Fix.** If a fetch waits, and for a third of its patience the whole node has received no chunk and no "busy", each direct QUIC connection that this node dialled and that owes chunks is dialled again over TCP. One that connects replaces the old. The chat now takes 21 s.
If part of a chunk had come, the line may really be that slow, so the fetch's deadline starts afresh.
Our first rule also required such a part. It failed 3 of 21 runs, in which no part of a chunk was ever reported. This one passed 48 of 48.

**Cost.** By default 20 s are lost, and again for a later fetch that only a new neighbour can serve. A line of under 100 kbit/s loses the same once. A wait for a slice that nobody has can move a few sound connections to TCP, since cancelled asks count as owed. A holder that can be reached only by a reverse call, a punch or a relay is [helped only later](throttled-udp-fails-a-chat-behind-nat.md).

**Test.** `TestAConnectionThatServesBadlyIsReplaced`, and the script `throttled-udp-fails-chat-though-tcp-works`.
