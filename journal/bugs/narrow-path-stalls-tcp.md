# With UDP blocked, a path with a small MTU failed every chat

**Fixed.**

**Found by** an outside test of [the fix for QUIC](narrowed-path-stalls-a-connection.md).

**How it showed.** A chatter's router dropped UDP, and silently dropped packets of over 1,400 bytes. The chat failed after 60 s with `no tracker can be reached`, whether the path had been narrow from the start or had narrowed later.

**Cause.** TCP sent full packets, and Linux repeats a lost one at the same size unless a router tells it otherwise.

**Fix.** On Linux, a node that dials another machine asks for TCP packets of at most 1,280 bytes, as QUIC's are. That holds for both directions, so only the dialler must be upgraded.

**Cost.** A transfer over TCP takes a fifth more packets, and under 1% more of the link goes to headers. Other systems, and requests to web servers, are left to the system's own discovery of the MTU.

**Test.** `TestBehindNAT/narrow,_no_UDP`.
