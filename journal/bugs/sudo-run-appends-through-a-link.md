# Under `sudo`, a conversation appended its messages to any file that `history` was a link to

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The owner of a data folder made `history` a link to a file that only root may write. Root's messages were added to that file.

**Cause.** The line editor opened the path through any link.

**Fix.** Kestrel writes the file itself, and as root follows no link out of the data folder.

**Cost.** Root saves no history if that file is such a link.

**Test.** `TestRootsHistoryFollowsNoLinkOutOfItsFolder`
