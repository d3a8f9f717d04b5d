# A fix moved the only copy of a tracker's and a seed's key out of the data folder

**Fixed.**

**Found by** an outside test of the fix.

**How it showed.** On a drive without permissions, one start moved both keys among the user's settings. With another home folder, as in a new container, the swarm never started.

**Cause.** [Hiding exposed keys](upgrade-leaves-a-key-readable-on-exfat.md) applied to every role. No release had that.

**Fix.** Only a volunteer's key is moved, and the warning says which folder must be kept.

**Cost.** A tracker's and a seed's keys on such a drive stay readable.

**Test.** `TestATrackersKeyNeverLeavesItsFolder`
