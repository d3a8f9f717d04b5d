# Making room beside a donor could delete slices and still fail

**Fixed.**

**Found by** an outside test of a volunteer's data.

**How it showed.** It was reasoned, and a test on a full disk then showed it.

**Cause.** Each evicted file was taken to free its size, even if the donor had a hard link to it.

**Fix.** Such a file counts as freeing nothing, before anything is deleted.

**Test.** `TestAFailedEvictionBesideASiblingDeletesNothing`.
