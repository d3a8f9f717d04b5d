# A week after `publish`, donors with ample room deleted every copy of the earlier version

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** An operator published a new version from the old one's path, and ran neither `withdraw` nor `discard`. A week later, three donors that used under 1% of their room deleted all copies. The old version then existed nowhere.

**Cause.** The end of a retired version's week waived the anchor's proof. It was the only waiver that nobody had asked for.

**Fix.** [Age deletes nothing](../age-deletes-nothing.md).

**Cost.** An old version whose file is gone keeps its room, and holds up `leave`, until the operator runs `discard`.

**Test.** `TestAgeDeletesNoRetiredVersion`, `TestASweepKeepsOrphans`, `TestTheFolderKeepsTheRecordsOfItsLatestRetiredVersions`, and the script of this name, which starts donors on the recorded ages of an earlier build.
