# A waiting seed signed back in a key that `--stolen-folder` had just replaced

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The key was both banned and listed, and a ban never applies to a listed seed.

**Cause.** Banned keys were set aside only at a start, and [the seed now signs later](restored-server-hands-out-what-it-knows-is-withdrawn.md).

**Fix.** The folder refuses to list a banned id.

**Cost.** None.

**Test.** `TestASeedsKeyThatWasReplacedDoesNotComeBackWithABackup`, and the script `waiting-seed-signs-a-stolen-key-back-in`.
