# A running seed did not notice that `models/HASH.files` named a good copy

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After 100 s it still said that the model's files must be restored.

**Cause.** It read the records only when the catalogue's version changed.

**Fix.** It compares the paths every two seconds, and the catalogue by its bytes. Damaged slices are verified again as soon as the files have changed.

**Test.** `TestASeedFollowsAnEditedRecordOfPaths`.
