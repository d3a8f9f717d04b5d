# `import --copy` left part of a replaced version's header in the file

**Fixed.**

**Found by** a review of [the earlier fix](copy-leaves-old-header-in-file.md), and then shown on the real programs.

**How it showed.** The operator had changed only something late in a header that took several slices, as a real model's chat template often is. The user copied the imported file and deleted it, and the old version was no longer whole.

**Cause.** The copy took a replaced version only if its first slice was still read in place. The two versions shared that slice, so it had just been copied.

**Fix.** It takes such a version if any slice of its header is still read in place.

**Test.** `TestACopyTakesAReplacedHeaderThatDiffersOnlyBeyondItsFirstSlice`.
