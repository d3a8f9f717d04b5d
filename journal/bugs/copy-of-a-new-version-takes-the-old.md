# `import --copy` of a new version failed for want of room for the old one

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The old version was imported in place, and the new one had other weights under the same header. The cache had room for the new one, but its copy ended with an error that advised deleting the old.

**Cause.** [An earlier fix](copy-leaves-end-of-old-header-in-file.md) also copied a replaced version if any of its slices was read in place, even weights that lay in another file.

**Fix.** It does so only if a slice of that version's header is still read in place.

**Test.** `TestACopyOfNewWeightsUnderTheSameHeaderLeavesTheOldOnesInPlace`.
