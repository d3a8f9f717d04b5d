# A backup of a running chatter, copied back after a kill, was not noticed

**Fixed.**

**Found by** an outside test of the fixes to disks and folders.

**How it showed.** A conversation began after the backup. Once that had been copied over the folder, the next turn came from another version.

**Cause.** The anchor that [tells a copy](../gaps-in-the-record.md) changed only at a start or a stop. The backup had the present one, and copying over a file keeps its time of creation.

**Fix.** The anchor is made anew as each reply begins.

**Cost.** A reply's first piece waits for two more syncs.

**Test.** `TestAConversationFromAGapInTheRecordDoesNotChangeVersions`, and the script `running-backup-changes-a-conversations-version`.
