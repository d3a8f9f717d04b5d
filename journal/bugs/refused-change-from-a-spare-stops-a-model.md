# A refused change from a spare machine stops a model on the server

**Open.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it shows.** While the server is down, a model is replaced in a spare machine's stale folder. The server returns, and hands out neither version until `catch-up`, which `/healthz` asks for.

**Cause.** The server [suspends what a rival has retired](../when-a-catalogue-is-confirmed.md), and cannot tell which side is the fork. That fix caused this.

**Why it is open.** No fix was tried. Suspending only in a folder that looks copied would miss a snapshot. Undoing the suspension would bring back a worse bug, in which [withdrawn models are handed out](restored-server-hands-out-what-it-knows-is-withdrawn.md).

**Test.** The script `refused-change-from-a-spare-stops-a-model`.
