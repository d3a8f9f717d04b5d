# A waiting `serve` said "has not joined" for ten minutes after `run LINK`

**Fixed.**

**Found by** an outside test that followed the manual.

**How it showed.** Its APIs answered 503 for as long as the uploader stayed.

**Cause.** It waited until nobody had the folder's lock, and so never reached the step that ends the uploader.

**Fix.** It does not wait for the uploader. Two races beside it went too. A command that finds the lock taken by a process that is still starting waits for that to answer. And of two commands that end the uploader together, the second no longer waits a minute for the lock that the first has taken.

**Cost.** A command fails 3 s later if the folder is locked by a process that never answers.

**Test.** `TestAWaitingServeTakesTheFolderFromTheUploader`.
