# `rm MODEL@OLD` still deleted the current version's weights if it was the first command since the replacement

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The whole model had to be downloaded again.

**Cause.** By the saved catalogue the old version was still the listed one.

**Fix.** The command first asks the trackers for a newer catalogue, as other commands do.

**Test.** `TestRemovingAVersionFirstHearsOfItsReplacement`.
