# A conversation under `sudo` left the data folder's owner without a history

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** `sudo kestrel run MODEL` in another user's data folder left `history` and `told-of-uploads` owned by root. The owner's later conversations could not be saved.

**Cause.** Those two files were not made in the way that gives a new file to its folder's owner.

**Fix.** They now are.

**Test.** `TestAConversationUnderSudoLeavesItsFilesToTheFoldersOwner`.
