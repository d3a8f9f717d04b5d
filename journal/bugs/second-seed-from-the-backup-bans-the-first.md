# A second seed that was made from the backup unlisted and banned the first

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Once the second seed stopped, chats failed beside the first.

**Cause.** A seed with no key took the one beside its folder's tracker for its own former id.

**Fix.** It does not if it is given another address and the first seed answers, unless this machine has a record of that id.

**Cost.** None.

**Test.** `TestASecondSeedInACopyOfTheDataFolderLeavesTheFirstListed`, and the script `second-seed-from-the-backup-bans-the-first`.
