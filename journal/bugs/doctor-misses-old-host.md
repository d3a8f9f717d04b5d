# `doctor` said nothing of an old `host` that was still running

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After an upgrade with no restart, it warned of an old `serve`, but not of an old `host`.

**Cause.** It asked only a volunteer's process for its version.

**Fix.** It asks the tracker and the seed too. One that names no version, as earlier ones do not, counts as different.

**Test.** `TestDoctorTellsOfAnOldHostThatIsStillRunning`.
