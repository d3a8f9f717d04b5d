# `rm --withdrawn` deleted a version that the operator had listed again

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** None of 66 slices was left, though 65 belonged to the listed version.

**Cause.** An earlier `rm --withdrawn` had marked that version as removed, so it protected nothing.

**Fix.** `rm --withdrawn` always keeps what a listed version has. Using a model clears the marks of all its versions.

**Test.** `TestPruneKeepsAVersionThatIsListedAgain`.
