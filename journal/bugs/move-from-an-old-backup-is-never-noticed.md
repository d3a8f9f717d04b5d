# A server that had moved with an old backup never heard that it was behind

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The old server had a ban that the backup lacked, and kept the volunteers. On the new one `catch-up` found nothing to take, and `publish` reached nobody.

**Cause.** The seed dropped the old server's refusal.

**Fix.** It then takes that server's catalogue as it would a volunteer's, so the folder is reported as behind.

**Cost.** None.

**Test.** `TestAServerThatMovedWithAnOldBackupHearsOfThatFromTheOldOne`.
