# A killed `export` left a temporary file as large as the model

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** There were 18 such files after 220 exports among kills.

**Cause.** Nothing knew their names.

**Fix.** An export records them in the chatter's folder, and the next start deletes them.

**Test.** `TestTheFilesOfAKilledExportAreDeleted`.
