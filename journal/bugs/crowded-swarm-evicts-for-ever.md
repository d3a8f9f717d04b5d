# A donor that is too small for a needy slice deletes and fetches a spare copy for ever

**Open.**

**Found by** an outside test of the fixes to copies.

**How it showed.** With slices of 1 MB, two trusted donors of 450 kB did so with the same small slice about 1.4 times a second. No slice fell below three copies.

**Cause.** The search for an eviction does not ask whether the needy slice could ever fit on that donor, and the room that is freed is then filled again.

**Fix.** None has been tried yet. It should skip donors whose room and surplus together are smaller than the slice.

**Meanwhile.** Give every donor room for several of the largest slices, or add the disk that `status` asks for.

**Test.** `TestNoCopyIsEvictedForASliceThatIsLargerThanTheDisk`, which is expected to fail.
