# After a restore, donors that held a replaced version could not leave

**Fixed.**

**Found by** an outside check of a swarm under faults.

**How it showed.** `leave` failed, and kept every slice of the replaced version, although the seed had its file.

**Cause.** The same as [when a restored seed freed no room](restored-seed-forgets-the-replaced-version.md).

**Fix.** See [the rule for retired versions](../retired-versions-at-the-seed.md).

**Cost.** None beyond that.

**Test.** `TestTheFolderKeepsTheRecordsOfItsLatestRetiredVersions`, and the script `restored-seed-proves-no-replaced-version`.
