# A move that was run again after a write error deleted the cache, and left a file that was never saved

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** The second `export --move` printed "Wrote", and deleted all 130 cached slices. After a remount the file was damaged.

**Cause.** A move skipped each slice that read back correctly. Linux reports a failed write once, and goes on serving those pages from memory, so the second sync had nothing to do and succeeded.

**Fix.** A slice that the file seems to have is written over itself, unless the store already reads it from there. That covers slices that have left the cache too, which writing only the cached ones again would miss. `import` had the same mistake, and may not write, so it drops the file's pages from memory after its sync, and verifies what the disk has.

**Cost.** A resumed move writes up to one step again. An import reads from the disk even if the file was in memory. The dropping works only on Linux, and not for pages that a program has mapped.

**Test.** `TestAMoveWritesAgainWhatAnEarlierOneDidNotSave`, and the script `repeated-move-trusts-failed-write`.
