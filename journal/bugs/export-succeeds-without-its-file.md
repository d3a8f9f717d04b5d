# An export reported success, and left the older file in place

**Fixed.**

**Found by** an outside test of the fixes to disks and folders.

**How it showed.** The data folder was copied during an export, and a command was run in the copy.

**Cause.** The copy took the export for one that had been killed, and deleted its temporary file. The export took that file's absence to mean that it had been renamed already.

**Fix.** An export fails if any of its temporary files has gone. The copy still deletes that file. Having a copy leave all records alone was tried, but a restored folder must still clean up after a killed export. A lock on the file would tell the two apart, but stops writes on SMB.

**Test.** `TestAnExportSucceedsOnlyWithItsFile`, and the script `export-succeeds-without-its-file`.
