# `export` wrote over a model's only file, which another data folder was using

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** One data folder had moved a model out to a file. A second exported another model to that name, with no warning.

**Cause.** `export` knew only its own folder's imports, and the marks that a running seed or donor puts on its files.

**Fix.** [An export judges the file by its contents](../export-replaces-no-model.md), and replaces no model but its own.

**Cost.** To export a new version over an earlier export, delete that first. An export over this very version reads the file once.

**Test.** `TestAnExportReplacesNoModelButItsOwn`, `TestAnOldImportExcusesNoExportOverWhatHasTakenItsName`
