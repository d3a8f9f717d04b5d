# `config listen` for a donor overwrote the port in a running host's own settings file

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** At the host's next start, no invite worked.

**Cause.** The fix that saves a setting where the running process reads it did so for every setting.

**Fix.** Only limits on traffic are saved in a tracker's or a seed's own file.

**Test.** `TestOnlyLimitsAreSavedInAHostsOwnSettingsFile`.
