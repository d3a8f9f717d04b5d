# Commands that changed settings at the same moment overwrote each other

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits.

**How it showed.** In most rounds of four commands, a setting whose command had succeeded was not in the file.

**Cause.** The file was read, edited and replaced with no lock.

**Fix.** `settings.Save` holds a lock from the read to the rename.

**Cost.** There is an empty lock file beside the settings file.

**Test.** `TestSettingsThatAreSavedAtOnceAreAllKept`
