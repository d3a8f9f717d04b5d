# After root's pull or move onto a linked drive, the service could not run the model

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** Both commands succeeded, and the folder's owner then got `no reachable holder` offline.

**Cause.** Root's files were given away only when the command ended, by a walk that follows no link.

**Fix.** The store gives each file to the owner of its folder as it creates it, which also covers a command that is killed. It gives away only a file that it has just made, since an existing one could be a hard link to any file.

**Test.** `TestWhatRootStoresBelongsToTheFoldersOwner`, and the script `sudo-move-on-a-linked-drive-hides-the-model`.
