# `config` and `rotate-key` under `sudo` left files that the service's user could not read

**Fixed.**

**Found by** reading the code.

**How it showed.** The settings, the new keys and the locks belonged to root.

**Cause.** Each is written as a new file, which only its owner may read.

**Fix.** What root saves in another user's folder goes to that user. In a folder of root's own, it keeps the owner of the file that it replaces.

**Test.** `TestCommandsThatRootRunsLeaveTheFolderToItsOwner`.
