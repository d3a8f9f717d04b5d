# After a failed sync, running the command again saved nothing

**Fixed.**

**Found by** reading the operator's commands, and then shown by a test.

**How it showed.** `release` and `ban --lift` said to run them again. They then said that there was nothing to do, and a power cut could still undo the change.

**Cause.** The new catalogue already had its name, and only the folder's sync had failed. The second run ended before it reached that step.

**Fix.** A command that finds nothing to change syncs the folder all the same, and says so if that fails.

**Cost.** None.

**Test.** `TestACommandThatIsRepeatedAfterAFailedSyncSyncsAgain`.
