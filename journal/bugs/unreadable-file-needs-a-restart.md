# A file that could not be read for a moment counted again only after a restart

**Fixed.**

**Found by** an outside test of faults on real disks.

**How it showed.** Two seconds of read errors cost a donor all its copies, and a chatter a pulled model.

**Cause.** The slice was dropped from the index, and nothing read its file again. An unfinished file was deleted at the next start.

**Fix.** Such a file is read again when it is needed, and in any case after 10 s and then ever less often. It counts again once it proves intact.

**Test.** `TestAFileCountsAgainOnceItCanBeRead`.
