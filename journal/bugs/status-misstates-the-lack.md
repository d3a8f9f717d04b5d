# `status` asked for disk that was not needed, and for none where some was

**Fixed.**

**Found by** outside tests, and then by drawing small swarms.

**How it showed.** It asked for 15 MB while every slice had three copies, some in imported files. In at least 265 of 3,000 drawn swarms, it was wrong about whether disk was lacking.
It blamed room where the empty donors were too old for a staged model. `publish` overlooked the copies that staged or unfinished models still needed.

**Cause.** The lack was a difference of two sums. That counts the ends of disks, in which no slice fits, and surplus copies that cannot be evicted. It leaves out imports, which take no `disk`.

**Fix.** A donor's disk is at least what it holds and has free. Once no more room is being made, the lack is at least the size of the copies that no single donor could take.
The cause is "too few donors" if no donor could add a copy whatever its room. A staged model that waits for a released one's room says so.

**Cost.** The figure is still a lower bound, so it can take a second addition of disk. With 400,000 slices short, it takes 60 to 110 ms to compute, and not 15 to 25.

**Test.** `TestDrawnSwarmsComeToRestAndStatusSaysWhy`, `TestCopiesInImportedFilesLackNoDisk`, `TestStatusDoesNotBlameRoomWhereEmptyDonorsCannotAddACopy` and `TestLackForANewModelCountsTheCopiesThatOthersStillNeed`.
