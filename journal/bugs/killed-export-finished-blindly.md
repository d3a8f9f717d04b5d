# Finishing a killed export could mix two versions, or overwrite a newer file

**Fixed.**

**Found by** reading the code.

**How it showed.** The next start gave the remaining parts their names although one had been deleted, and replaced whatever had those names by then.

**Cause.** A temporary file that was gone was taken to have been renamed.

**Fix.** The record has the size and time of each new and old file. If any differs, the start renames nothing, and logs which files are left.

**Test.** `TestAKilledExportIsNotFinishedOverWhatTheUserHasChanged`.
