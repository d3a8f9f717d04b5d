# After the upgrade, a donor's key on exFAT was still readable by every user

**Fixed.**

**Found by** an outside test of ways to lose data.

**How it showed.** 56a64e4b had made the key on a drive without permissions. Another user could still read it after the upgrade.

**Cause.** The drive was checked only when a key was made.

**Fix.** Each start moves a volunteer's exposed key among the user's own settings, and warns that it may have been read. That covers a folder that is copied to such a drive.

**What was tried.** The first fix moved a tracker's and a seed's key too. In a container whose home folder does not last, the swarm then never started again, and nothing was gained, since the signing key lay in the same folder.

**Cost.** The node has another identity on any other machine that the drive is taken to, as one with a new key has. The invite and its ticket stay readable there, as `doctor` says.

**Test.** `TestAKeyThatOthersCanReadIsMovedAtTheNextStart`, `TestATrackersKeyNeverLeavesItsFolder`
