# With a full cache, `rm MODEL@OLD` deleted the old header and could not store a longer new one

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The command failed, and no version then ran offline.

**Cause.** It took for granted that the new header would fit in the place of the old.

**Fix.** It works that out first, and otherwise deletes nothing.

**Test.** `TestAReplacedVersionStaysIfTheNewHeaderWouldNotFit`.
