# After the upgrade, a donor's key on exFAT was still readable by every user

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** 56a64e4b had made the key on a drive without permissions. Another user could still read it after the upgrade.

**Cause.** The drive was checked only when a key was made.

**Fix.** Each start moves an exposed key among the user's own settings, and warns that it may have been read. That covers a folder that is copied to such a drive.

**Cost.** The node has another identity on any other machine that the drive is taken to, as one with a new key has. The invite and its ticket stay readable there, as `doctor` says.

**Test.** `TestAKeyThatOthersCanReadIsMovedAtTheNextStart`
