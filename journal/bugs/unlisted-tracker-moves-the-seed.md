# With the tracker's key lost, `host` moved to the default ports and did not say what to do

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A newcomer could not reach even the seed.

**Cause.** An unlisted tracker took port 4100, and the seed the next.

**Fix.** The seed keeps its listed port, and the tracker takes the one before. `host` and `/healthz` say to run `trackers --add`.

**Test.** `TestAHostThatHasLostItsTrackersKeyKeepsItsPorts`.
