# `import --copy` reported success although a third version had evicted another

**Fixed.**

**Found by** a review of the code, which left it as a lead.

**How it showed.** One file had been published with three chunk sizes, and the first two versions imported in place. The cache had room for two and a half. The copy succeeded, which says that the file may be deleted, but the three could not all be there.

**Cause.** Each further version had only to fit beside the first.

**Fix.** It must fit beside all that have been copied whole. Otherwise the command fails, and says to keep the file.

**Test.** `TestCopyingThreeVersionsOfAFileFailsIfTheyDoNotFitTogether`
