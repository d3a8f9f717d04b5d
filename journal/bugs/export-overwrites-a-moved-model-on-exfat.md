# On exFAT through FUSE, `export` destroyed a moved model's only copy

**Fixed.**

**Found by** an outside test of faults that users have reported in similar programs.

**How it showed.** One model was moved to `Model.gguf`, and another was exported to `model.gguf`. exFAT takes those for one name.

**Cause.** Imported files were recognised by their inode numbers, and this driver gives each spelling of a name its own.

**Fix.** [An export judges the file by its contents](../export-replaces-no-model.md), and replaces no model but its own.

**Cost.** To export a new version over an earlier export, delete that first. An export over this very version reads the file once.

**Test.** `TestAnExportReplacesNoModelButItsOwn`, `TestAnOldImportExcusesNoExportOverWhatHasTakenItsName`
