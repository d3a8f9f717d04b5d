# A killed export of a split model could lose the first part for good

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** The old first part was gone, and the next command deleted the new one.

**Cause.** The fix for mixed parts removes the old first part early, and the fix for leftover files deleted every temporary file.

**Fix.** Once all the parts are synced, the record of the export says so. From then on nothing deletes them, and the next start finishes renaming them.

**Test.** `TestAnInterruptedExportLeavesNoMixtureOfVersionsAndIsFinishedLater`.
