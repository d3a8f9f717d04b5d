# A second tracker that took a restored server's catalogue hands out what it knows is replaced

**Open.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it shows.** It missed a replacement, and then took the fork. Although a donor has shown it the replacement, newcomers get the old version, marked as unconfirmed, until `catch-up`.

**Cause.** A tracker with no operator's folder suspends nothing.

**Why it is open.** Suspending on every tracker was tried, and [let a refused change stop a model](refused-change-stops-a-model-at-the-second-tracker.md). The next thing to try is for each tracker to record the last catalogue that it confirmed, and to suspend only if that is from before the fork. That might mend [the spare machine's case](refused-change-from-a-spare-stops-a-model.md) too.

**Test.** The script `second-tracker-hands-out-what-it-knows-is-replaced`.
