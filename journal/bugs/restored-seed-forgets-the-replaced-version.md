# After a restore, the seed no longer freed room for a new version

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Donors had room for one version. The server was restored from a full backup just after a replacement, and the new version never got its copies.

**Cause.** Only the seed's own folder, which is not backed up, recorded where a retired version's file is. So the restored seed proved nothing, and donors kept the old version.

**Fix.** The operator's folder keeps those records, and the seed reads them. See [the rule for retired versions](../retired-versions-at-the-seed.md).

**Cost.** Backups are larger by the records of the retired versions.

**Test.** `TestTheFolderKeepsTheRecordsOfItsLatestRetiredVersions`, and the script `restored-seed-forgets-the-replaced-version`.
