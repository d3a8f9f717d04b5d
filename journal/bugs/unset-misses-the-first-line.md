# `config --unset` changed nothing if the file began with a byte order mark

**Fixed.**

**Found by** an outside test of the manual.

**How it showed.** The command succeeded, and the setting on the first line stayed.

**Cause.** `Save` took the mark for a part of the key, and checked only that its result could be parsed.

**Fix.** It skips the mark. It also checks that the edited file has the values that were asked for, so any other spelling that it misses is an error.

**Cost.** None.

**Test.** `TestASettingIsUnsetOrSaveFails`, and the script `unset-misses-the-first-line`.
