# `rm` could not free a model that two swarms published, and reported bytes that it had not freed

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** Each swarm freed 0 B. On a read-only disk it said that it had freed everything.

**Cause.** Each model protected the other for as long as their shared first slice was there. A failure to delete was only logged.

**Fix.** `rm` marks the model as removed, and a removed model protects nothing until it is used again. It counts only the files that it has deleted, and fails at one that it cannot.

**Test.** `TestSharedWeightsGoWithTheLastModelThatHasThem`, `TestDeleteReportsAFileThatStays`.
