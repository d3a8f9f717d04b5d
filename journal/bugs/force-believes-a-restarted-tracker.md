# Just after a tracker's restart, `config disk --force` deleted last copies and kept spare ones

**Fixed.**

**Found by** an outside test of the fixes to anchors.

**How it showed.** The forced donor had come back to the tracker, and another had not yet. It deleted 10 to 12 of the swarm's 44 last copies within 0.1 s.

**Cause.** A tracker that is catching up answers lookups with the holders that it has met so far, and the donor took that for all of them.

**Fix.** Slices that are known to be safe still go at once. Before any other goes, the donor waits for such a tracker to catch up, and asks again.

**Rejected on paper.** Asking the remembered donors instead. A donor need not have met those that hold its slices.

**Cost.** After a tracker's restart, the command usually takes up to 25 s more. It waits three minutes at most.

**Test.** `TestAForcedCapDoesNotBelieveATrackerThatIsCatchingUp`, and the script of this name.
