# A tracker that restarted every 20 s stopped a mirror's repair

**Fixed.**

**Found by** an outside test of the fixes to repair.

**How it showed.** After 260 s a mirror still lacked 344 of 401 slices. With the tracker dead it had them in 3 s.

**Cause.** A mirror fetched by itself only while no tracker answered, and this one answered but never led.

**Fix.** It also does so after 40 s without a leader, as the roll call does. It does not at once, since a new mirror must leave a slice for its trial.

**Cost.** None.

**Test.** Only the script of this name.
