# A `publish` that a paused seed had saved was announced once that seed had been stopped

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** After `pause`, `publish` and stopping the host, `invite` told a second tracker of a version that nobody could serve.

**Cause.** [The fix for a paused seed](paused-seed-gets-unserved-model-announced.md) set aside the seed's saved catalogue only while the seed ran.

**Fix.** It is set aside whenever a tracker answers, or runs on the same machine. The second covers a paused server whose other tracker is slow to answer.

**Cost.** If the seed is down and only a tracker that has missed a `publish` answers, the swarm goes back to the earlier version until the seed returns.

**Test.** `TestAStoppedSeedsOwnCatalogueIsNotTakenForTheSwarms`.
