# After a pause, a tracker counted dead donors, and `status` said "ready to announce"

**Fixed.**

**Found by** an outside record of a storm, and an outside test of copies and repair.

**How it showed.** For 15 s after a pause of 40 s, `status` showed three copies with none alive. A tracker that stood still for 1.5 s in every 12 counted dead donors for three minutes.

**Cause.** A tracker held no silence against anyone until it had run for 15 s with no stall at all, and `status` showed the planner's lenient counts.

**Fix.** Silence is now measured in the time for which the tracker has been running. `status` counts only donors that were heard from in the last 8 s, and after any long pause. It says "ready to announce" only when the tracker has caught up.

**Cost.** An overloaded tracker's `status` can show too few copies.

**Test.** `TestATrackerThatWakesPromisesNoCopyOfADonorThatDiedMeanwhile`, `TestATrackerThatOftenStandsStillNoticesDeadDonors` and `TestOnlyATrackerThatHasCaughtUpSaysThatAModelIsReady`.
