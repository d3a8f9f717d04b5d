# Launches behind carrier NAT

**Decision, which stands.** An uploader believes a lateness that six networks claim, and up to one and a half times as much. The curb on liars had been holding back the fastest honest downlinks.

In simulation, four small launches of a flat model went from 281 s of p99 excess in sum to 242, and the chats that lead in a quarter of `release-night` from 57 s to 46.
