# An export over an imported file, killed after the rename, left the model unusable offline

**Fixed.**

**Found by** an outside test of the fixes to a volunteer's data.

**How it showed.** The model had to be imported again by hand.

**Cause.** The new file was imported only after it had replaced the old one.

**Fix.** The new list of slices is saved beside the old one before the rename. The store reads by whichever fits.

**Test.** `TestASliceThatIsLinkedAheadCanBeReadBeforeAndAfterItsFileIsReplaced`.
