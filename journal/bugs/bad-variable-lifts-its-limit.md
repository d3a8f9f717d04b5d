# A limit in a variable that could not be read counted as none for `publish`

**Fixed.**

**Found by** an outside test of [the fix for a bad setting](one-bad-setting-lifts-offline-and-caps.md).

**How it showed.** With `KESTREL_OFFLINE=yes`, `publish URL` read a whole web model.

**Cause.** That fix looked only in the settings file.

**Fix.** The value that holds is checked, whether it comes from a variable, the settings or the file of `--defaults`.

**Cost.** None.

**Test.** `TestABadVariableLiftsNoLimit`, and the script `bad-variable-lifts-its-limit`.
