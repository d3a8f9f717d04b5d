# Giving a model from 55b2be3 a web address made a new version of it

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Donors fetched the slices of the very same file again.

**Cause.** Only a local file was also cut as the first releases cut it, to see whether that gives a version which the name has had.

**Fix.** A model on a web server gets the same check.

**Cost.** One more reading, for such a model only.

**Test.** `TestAModelOfTheFirstReleasesKeepsItsVersionAtAWebAddress`, and the script `old-model-at-a-new-address-is-fetched-again`.
