# After `leave`, the packaged donor filled the disk again at the next boot

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `leave` exited 0, and after a reboot the machine stored slices again.

**Cause.** The packaged unit takes its size from a file that `leave` cannot change.

**Fix.** `leave` puts a mark in the data folder, which keeps such a donor from starting. See [the related bug](packaged-unit-forgets-settings.md).

**Test.** `TestSavedSettingsComeBeforeAPackagedUnits`.
