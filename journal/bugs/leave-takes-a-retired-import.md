# An importer left with thanks, after another donor had deleted a withdrawn model on its proof

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** Both ran `leave` in turn, and both succeeded.

**Cause.** [The check that imports have been handed on](leave-hands-on-no-imported-copy.md) looked only at listed slices.

**Fix.** It covers each slice that a donor would have to keep if the file were its own.

**Cost.** An importer of a retired version may have to wait out its week, or give `--force`.

**Test.** `TestAnImportIsHandedOnOnlyToASourceThatAnswers`, and the script of this name.
