# `config` showed "unlimited" as a 0 that it refused, and flags refused the word

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** After `config max-upload unlimited`, `config max-upload` printed 0, and `config max-upload 0` failed. So did `serve --max-upload unlimited`.

**Cause.** Only `config` knew the word, and turned it into 0 at once.

**Fix.** The four limits take the word as flags, as variables and in files, and `config` and the page show it. The file still gets 0, which earlier versions can read, and a flag of 0 still works.

**Cost.** None.

**Test.** `TestALimitOfZeroIsNotSilentlyTakenForNone`.
