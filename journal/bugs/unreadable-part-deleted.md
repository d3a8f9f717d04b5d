# An unfinished slice that could not be opened at a start was deleted

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** It was reasoned, and a test with too many open files then showed it.

**Cause.** A file that could not be read counted as having no intact chunk.

**Fix.** Such a file is left for a later start.

**Test.** `TestAnUnfinishedFileThatCannotBeOpenedIsKept`.
