# After `catch-up` had joined a partly up-to-date donor's changes, the next one could not join the rest

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It said that the folder lacked the catalogue at which the two had parted, so the operator had to drop one side's bans.

**Cause.** Only the folder's own catalogues went into `history/`.

**Fix.** Those that it joins go there too.

**Test.** `TestAFolderThatHasJoinedASideCanJoinItsLaterChanges`.
