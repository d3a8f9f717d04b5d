# After a restore, a conversation with a model that the backup had not used changed version

**Fixed.**

**Found by** an outside check of clients' requests under faults.

**How it showed.** A chatter was backed up, began a conversation with a further model, and was restored after that model had been replaced. The next turn got status 200 from the new version.

**Cause.** [A gap](../gaps-in-the-record.md) cast doubt only on the versions whose manifests the backup had.

**Fix.** It also casts doubt on those that the present catalogue names as retired, unless the backup already had the version that would answer.
To go by the backup's own catalogue would have missed a model that was both published and replaced since.
At first we judged that by each version's own mark of doubt, and an outside test found that a second copy of the folder then ended the doubt. Those versions are now listed once, when the doubt begins.

**Cost.** For a week after a restore, made-up examples are refused for a model that the backup lacked and that has ever been replaced. One that the backup's catalogue already listed is spared, so that a container which copies its folder at every start is not refused for ever.

**Test.** `TestARestoreCastsDoubtOnAVersionThatTheBackupLacks`.
