# An export overwrote the file to which another model had been moved meanwhile

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** While an export was downloading, a withdrawn model was moved to the same name. Both commands printed "Wrote", and the moved model was in neither the cache nor the file.

**Cause.** The destination was checked only before the download.

**Fix.** An export or a move reserves its names, and an export checks them again before the rename. See [the rule](../export-destinations.md).

**Cost.** An export that is refused at its end is discarded, and must be run again.

**Test.** `TestAnExportKeepsItsNameWhileItDownloads`, `TestAnExportReplacesNoFileThatCameAfterItsStart`, and the script `export-overwrites-a-moved-model`.
