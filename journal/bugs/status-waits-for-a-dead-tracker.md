# After a new signing key, every `status` waited three seconds for a tracker that was down

**Fixed.**

**Found by** the storm, whose watcher gives `status` three seconds, and can reach only one of two trackers.

**How it showed.** The storm reported three times that the tracker did not count truly. Its count was right, but never arrived in time.

**Cause.** A machine whose saved catalogue is of an older key asks the trackers for theirs, in order to hear of a theft. It waited for all of them.

**Fix.** It waits only until it has a verified catalogue of the key that the status named.

**Test.** `TestStatusDoesNotWaitForASilentTrackerAfterANewKey`.
