# A server that had ever moved could not catch up from a backup that was over 256 changes old

**Fixed.**

**Found by** an outside test of the limits.

**How it showed.** `catch-up` demanded `--keep`, though the folder had no change of its own.

**Cause.** A folder that had signed since any restore was taken to have unheard changes for ever.

**Fix.** That ends once a tracker has confirmed it.

**Cost.** None.

**Test.** `TestAnEarlierMoveThatWasConfirmedDoesNotComplicateARestore`, and the script `second-restore-of-an-old-backup-is-not-followed`.
