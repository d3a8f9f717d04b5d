# Two seconds of read errors deleted intact copies

**Fixed.**

**Found by** an outside test of faults on real disks.

**How it showed.** A donor lost all its slices, and a chatter a pulled model, though no byte on the disk had changed.

**Cause.** A read error was taken for proof that the file was damaged. Nor was a file that had been kept ever read again before a restart.

**Fix.** After a read error the file is kept, and so is an unfinished one at a start. It is read again when it is needed, and in any case after 10 s and then ever less often. It counts again once it proves intact.

**Test.** `TestAFileThatCannotBeReadIsGivenUp`, `TestAFileCountsAgainOnceItCanBeRead`.
