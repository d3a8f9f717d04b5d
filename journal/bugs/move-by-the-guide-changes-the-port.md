# A move by the guide stranded a swarm that was not on port 4100

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `trackers --add ID@HOST` signed port 4100, and nobody found the new server.

**Cause.** An address with no port always got the default one.

**Fix.** A listed tracker keeps its own port unless another is given.

**Cost.** None.

**Test.** `TestAMovedTrackerKeepsItsPortUnlessAnotherIsGiven`, and the script `move-by-the-guide-changes-the-port`.
