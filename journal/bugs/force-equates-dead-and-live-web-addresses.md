# On a slow link, `--force` deleted a model that its web server had taken down, and kept one that it served

**Fixed.**

**Found by** a second outside test of the fixes to donors' deletions.

**How it showed.** About 50 of 74 last copies went, once the time for proofs was over.

**Cause.** A server that had just proved a slice, and one that had answered 404, both made a source "presumed".

**Fix.** [The order](../order-of-deletion.md) has a grade for a version whose origin has just proved some slices and refused none. A 404 is a refusal.

**Cost.** None.

**Test.** `TestAForcedCapTakesWhatASlowWebServerHasBeforeWhatItHasLost`, and the script of this name.
