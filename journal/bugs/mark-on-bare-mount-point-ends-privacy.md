# Privacy that had begun without the drive of the slices ended at the next start without it

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The first private start marked the bare mount point. Private chats then filled the drive. The next command without the drive ended privacy, and a stranger later got the weights.

**Cause.** [The fix for a late drive](late-drive-ends-privacy.md) marked only one folder.

**Fix.** Each folder is marked before it gets a private slice. Privacy ends only when every marked folder has been seen without one.

**Cost.** A mark under a mounted drive keeps the machine private until its owner deletes `chatter/private`.

**Test.** `TestPrivacyThatBeganWithoutTheDriveCoversIt`.
