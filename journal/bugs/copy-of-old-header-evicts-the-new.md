# `import --copy` evicted a slice of the listed version for a replaced version's header

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** The cache had room for the model, but not for two headers. The copy succeeded, and the listed version then failed offline.

**Cause.** [An earlier fix](copy-leaves-old-header-in-file.md) copied the two versions one after the other, and each reserved room only for itself.

**Fix.** A second version is copied only if it fits beside the first. Otherwise the command fails, and says to keep the file.

**Test.** `TestCopyingAReplacedVersionsHeaderEvictsNothingOfTheListedOne`.
