# `import --copy` reported success although a version that the file had in part left no room for the others

**Fixed.**

**Found by** an outside test of [the fix for three versions](copy-of-three-versions-evicts-one.md).

**How it showed.** Three versions were read from one file, which lacked one slice of the middle one, and the cache had room for two and a half. The copy succeeded, and without the file the listed version had 58% of its weights.

**Cause.** Only whole versions were counted when the next had to fit.

**Fix.** Every slice that has been copied counts, and is kept until the command ends.

**Cost.** In a tight cache the command fails more often, and says to keep the file. Slices of an old version that were downloaded, and are not in the file, can still be evicted under the cap.

**Test.** `TestCopyingCountsAVersionThatTheFileHasOnlyInPart`
