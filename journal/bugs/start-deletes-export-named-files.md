# A start deleted any file in the chatter's folder whose name began with `export-`

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** A model that had been exported there was gone after the next command.

**Cause.** The fix for leftover files took every such file for the record of a killed export.

**Fix.** The records have a folder of their own, and a file that does not read as one is left alone.

**Test.** `TestAStartLeavesAnExportInTheDataFolderAlone`.
