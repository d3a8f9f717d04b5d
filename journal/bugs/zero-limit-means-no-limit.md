# `config max-upload 0` lifted the limit, where its owner wanted no uploads

**Fixed.**

**Found by** reading the code.

**How it showed.** `config` saved 0 for `max-upload`, `max-download`, `monthly-cap` and `cache` without a word, and the node then had no limit.

**Cause.** Zero stands for no limit in the code, and nothing told the user so.

**Fix.** `config`, `join` and the page refuse a zero, and name the alternatives. `unlimited` lifts a limit. A flag of zero still lifts a saved limit for one command, and says so. A zero in a settings file or a variable keeps its meaning, so that an unattended donor still starts.

**Test.** `TestALimitOfZeroIsNotSilentlyTakenForNone`.
