# `export m ../FILE` in a linked folder overwrote a file in another folder

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** It said that it had written the named file, which did not exist.

**Cause.** The path was made absolute by its text, which ignores symbolic links.

**Fix.** It is resolved once, as the system would, before anything is checked.

**Test.** `TestAnExportFollowsALinkedFolderAsTheSystemDoes`.
