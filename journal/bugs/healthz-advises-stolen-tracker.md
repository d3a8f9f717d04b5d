# After `--stolen-folder`, `/healthz` advised adding the tracker's stolen key again

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Until the restart it named `kestrel trackers --add`, which then refused that key.

**Cause.** It had one message for every tracker that is not listed.

**Fix.** A tracker whose key is banned asks for a restart.

**Test.** `TestATrackerWhoseKeyWasReplacedAsksForARestart`.
