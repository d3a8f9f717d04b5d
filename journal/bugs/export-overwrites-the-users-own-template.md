# `export` overwrote an imported file that had the user's own chat template

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** A user imported a file with the published weights under another header, and later exported that model to the same path. The export succeeded, and the user's header was gone.

**Cause.** [An export may replace this folder's import](../export-replaces-no-model.md), so that it can mend one that has rotted. An import matches tensors by name, whatever else the file has.

**Fix.** It replaces an import only if the published header has all of that file's settings and tensors. How the file was split does not count. Refusing every other header would also have refused those.

**Cost.** A file with an earlier version's template must be deleted by hand.

**Test.** `TestAnExportSparesAnImportWithTheUsersOwnHeader`.
