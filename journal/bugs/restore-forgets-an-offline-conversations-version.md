# After a restore, a conversation that had begun offline on a replaced version changed versions

**Fixed.**

**Found by** an outside test of the fixes to disks and folders.

**How it showed.** Its next turn came from the newest version with status 200.

**Cause.** A restore cast doubt only on the backup's newest version. That rested on a wrong guess: a new conversation does get an older version, when only that one can run.

**Fix.** Any gap casts doubt on every version on the machine.

**Cost.** Made-up examples are refused in the week after a restore even if the replacement was long ago. The error names the file whose deletion ends that.

**Test.** `TestARestoreCastsDoubtOnAVersionThatWasAlreadyReplaced`, and the script `restore-forgets-an-offline-conversations-version`.
