# A backup with hard links made `host` refuse every publisher

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** After `cp -al`, the live folder counted as a copy.

**Cause.** A new link, owner or mode gives the file a new time of change.

**Fix.** The file also counts as the original if its inode, time of birth and contents are.

**Cost.** Only Linux gives the time of birth. A backup of links that is moved back looks like a snapshot.

**Test.** `TestAHardLinkedBackupDoesNotMakeTheFolderLookRestored`, and the script `hard-linked-backup-locks-publishers-out`.
