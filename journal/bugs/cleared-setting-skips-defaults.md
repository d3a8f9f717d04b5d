# Clearing a saved limit left the packaged service with none until its restart

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** After `config --unset monthly-cap`, the running donor had no cap, although its file in `/etc` gave one.

**Cause.** An empty value was taken for the flag's built-in default.

**Fix.** The file of `--defaults` is looked at first.

**Test.** `TestSavedSettingsComeBeforeAPackagedUnits`.
