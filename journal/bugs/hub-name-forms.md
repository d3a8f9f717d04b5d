# `publish hf:OWNER/REPO:Q6_K` did not find a file whose name went on after the quantisation

**Fixed.**

**Found by** an outside test of the names that other programs take.

**How it showed.** The repository's only such file was `tiny-Q6_K-mtp.gguf`, and `publish` said that none had that quantisation.

**Cause.** Only the end of a name was looked at.

**Fix.** If no name ends so, one that goes on after a hyphen or a point will do. Several such files are still an error that lists them.

**Cost.** None.

**Test.** `TestAQuantisationNeedNotEndItsFilesName`.
