# `discard` did nothing while the seed was down

**Fixed.**

**Found by** an outside test of the fixes to donors.

**How it showed.** The seed and a donor were dead, and `status` advised `kestrel discard`. That succeeded in silence, and 75 s later 16 of 41 slices still had two copies.

**Cause.** The command left it to the seed to pass the change on.

**Fix.** It sends the catalogue to the trackers itself, as `ban` does, and says if it could not. While a replacement waits for the seed, the discard still waits with it, since the swarm's version of that model is one that it would give up.

**Cost.** `discard` waits a few seconds for a tracker that does not answer.

**Test.** `TestADiscardReachesTheTrackerWhileTheSeedIsDown`.
