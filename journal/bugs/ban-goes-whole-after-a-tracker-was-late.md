# A tracker that had once been late with a change sent the next one whole

**Fixed.**

**Found by** an outside test of [the patches to a long catalogue](long-catalogue-delays-a-ban.md).

**How it showed.** The second of two trackers was frozen for 6 s during one change. After the first had died, a ban took 23 s to reach 15 donors at 500 kbit/s.

**Cause.** A tracker sent nothing to a peer that already had its version from another tracker. The next patch then did not fit the session's last catalogue, so the whole was sent.

**Fix.** Such a peer is sent the patch all the same, and keeps its result only as the base of the next.

**Cost.** A peer now gets each patch from every tracker.

**Test.** `TestAPeerThatHeardOfChangesFromAnotherTrackerStillGetsPatches`.
