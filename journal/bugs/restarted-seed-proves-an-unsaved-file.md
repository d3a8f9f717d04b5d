# A restarted seed vouched for a file that its disk had never saved

**Fixed.**

**Found by** an outside test of failing disks.

**How it showed.** A drive refused writes while a model's file was restored. The seed rightly proved nothing, until it was restarted. `leave` then deleted all 66 slices, and after a remount the model was on no disk.

**Cause.** Linux reports a failed write once, and keeps the unwritten pages readable. The next process verified those pages, and its sync succeeded.

**Fix.** Every witness reads the whole slice with `O_DIRECT`, from the file that has the name now: a seed, for listed and retired versions, and a donor, for its own files and imported ones. Where a file system refuses that, the file's pages are dropped first.

**Tried.** Dropping the pages after each sync is simpler, and is only the fallback. It misses pages that another program has mapped, as llama.cpp does with a model's file.

**Cost.** Each proof reads the disk, even if the slice is in memory. Other systems than Linux still read through their cache.

**Test.** `TestAProofRestsOnTheDiskAndNotOnTheCache`, which changes a loop device beneath its cache, `TestADirectReadGivesAnyRangeOfAFile`, and the script of this name.
