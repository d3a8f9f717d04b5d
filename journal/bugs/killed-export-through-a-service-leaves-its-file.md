# A killed export beside a confined service left its temporary file for good

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The file stayed after a repeated export, and counted against its room.

**Cause.** The command that writes the files keeps no record, since the service could not act on one.

**Fix.** Those files have a fixed name, which ends in `.receiving.tmp`, and the next export to that path deletes them first. Without another export they stay, in plain sight.

**Test.** `TestExportWorksBesideAConfinedService`.
