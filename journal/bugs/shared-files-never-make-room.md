# A replaced version that the owner had also pulled filled the disk for good

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** The donor kept all 65 old slices, and `pull --all` of the new version failed for want of room. Our rule against deletions that free nothing had caused it.

**Cause.** The donor would not delete a file that the cache shared, and the cache would not evict one that the donor had.

**Fix.** The donor lets go of a retired slice on the usual proof, even if the cache shares its file.

**Cost.** The room comes only when the cache needs it, as in 82c33128. Until then the donor may drop all of that version, and still not fit the new one.

**Test.** `TestADonorLetsGoOfARetiredFileThatItsOwnersCacheShares`, and the script of this name.
