# A donor that is too small for a needy slice deletes and fetches a spare copy for ever

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** With slices of 1 MB, two trusted donors of 450 kB did so with the same small slice about 1.4 times a second. No slice fell below three copies.

**Cause.** The search for an eviction does not ask whether the needy slice could ever fit on that donor, and the room that is freed is then filled again.

**Fix.** No copy is evicted or moved from a donor for the sake of a slice that is larger than its whole disk.

**Test.** `TestNoCopyIsEvictedForASliceThatIsLargerThanTheDisk`.
