# `publish` of a path that is not UTF-8 recorded another path

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It exited 0, and replaced a working model with one that the seed could not open.

**Cause.** JSON replaces each invalid byte.

**Fix.** Such a path is refused before hashing, and the error suggests a new name or a symbolic link.

**Test.** `TestAPathThatCannotBeRecordedIsRefused`.
