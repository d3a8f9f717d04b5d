# A tracker that restarts every 20 s stops a mirror's repair

**Open.**

**Found by** an outside test of the fixes to repair.

**How it showed.** After 260 s a mirror still lacked 344 of 401 slices. With the tracker dead it had them in 3 s.

**Cause.** A mirror fetches by itself only while no tracker answers, and this one answers but never leads.

**Likely fix,** not yet run. `Mirror.fetchSome` should also fetch after 40 s without a leader, as the roll call does. It must not at once, since a new mirror has to leave a slice for its trial.

**Test.** The script of this name.
