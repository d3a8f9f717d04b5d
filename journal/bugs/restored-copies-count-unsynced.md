# A donor vouched for files that had been copied into its folder and had not reached the disk

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** A stopped donor's folder was moved to another disk with `cp -a`, and the donor was started. Another donor left on its word. The power was cut 12 s after the copy, and none of the 92 slices was on any donor's disk.

**Cause.** The store took a final name to mean that the file had been synced, which is true only of the files that it writes itself.

**Fix.** The check at a donor's start syncs each file before the donor counts or is a witness. So does the taking in of a file that appears, or is written again, under a running donor. A seed still does not sync the operator's own file.

**Cost.** One sync for each slice at a donor's start, 16 at a time.

**Test.** `TestFilesThatWereCopiedInAreSyncedBeforeTheyAreReported`.
