# One bad line in the settings lifted `offline` and the monthly cap for `publish`

**Fixed.**

**Found by** an outside test of the owner's limits.

**How it showed.** With `max-upload = "5"` in the file, `publish URL` read a whole web model on a machine that was set to be offline.

**Cause.** The file was read in the order of its keys, up to the first bad one. The operator's commands ignore an error in a setting that they do not take, and so went on without the later ones.

**Fix.** All good keys are read, whatever the others hold. If a limit that such a command obeys is itself unreadable, the command fails and names it.

**Cost.** None.

**Test.** `TestABadSettingLiftsNoLimit`, and the script `one-bad-setting-lifts-offline-and-caps`.
