# Seconds after a replacement, nobody could fetch the old version, and half of it was only in the seed's old file

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** Donors that lacked room for both versions deleted every copy of about 60 of the 110 old slices. A chat failed with `no reachable holder`, although the seed was up and had the file.

**Cause.** A seed proved retired versions, but uploaded only listed ones. So it was an anchor from which the swarm could get nothing back.

**Fix.** [The seed uploads each replaced version that it proves](../retired-versions-at-the-seed.md), and trackers name the seeds among a retired version's sources.

**Cost.** Where donors lack room for both versions, the seed's old file may still be the only copy of some slices. The operator must keep it for as long as that version is wanted.

**Test.** `TestARestoredSeedUploadsAReplacedVersionUntilItIsWithdrawn`, `TestASeedIsNamedAsASourceOfARetiredVersion`, and the script of this name.
