# `config disk --force` gave no warning when the only other holders had just gone silent

**Fixed.**

**Found by** an outside test of the fixes to `--force`.

**How it showed.** The seed was dead, and two unenrolled donors went silent just before the command. It deleted 55 slices that nobody in reach had, and said nothing.

**Cause.** [The fix that made it heed unenrolled donors](force-overlooks-unenrolled-donors.md) let a tracker's report of them silence the warning too.

**Fix.** A report still decides the order, but such a slice counts in the warning.

**Cost.** The warning also comes when those donors are alive.

**Test.** `TestASliceThatOthersAreOnlyReportedToHaveMayBeTheLast`.
