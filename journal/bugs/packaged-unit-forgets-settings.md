# Under the packaged unit, `pause`, `config` and `leave` were undone at the next start

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The donor came back unpaused, without its monthly cap, or filling the disk that it had left.

**Cause.** The unit's file in `/etc` replaced the data folder's settings file, which is where commands save.

**Fix.** The unit passes that file with `--defaults`, so saved settings come first. `leave` puts a mark in the data folder, which keeps a donor whose size comes only from the defaults from starting.

**Test.** `TestSavedSettingsComeBeforeAPackagedUnits`.
