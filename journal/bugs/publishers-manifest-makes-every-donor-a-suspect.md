# One staged manifest from a publisher stopped the repair of every model

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** Every honest donor became a suspect within seconds.

**Cause.** A hash covers no sizes. Donors claimed her references to the operator's slices, and were audited by her false sizes.

**Fix.** A node reports a reference only if its sizes are those of the stored slice. Refusing her manifest was rejected: hers may come first, or name slices that only donors remember.

**Cost.** One more lookup for each reported slice.

**Test.** `TestASliceIsNotHeldUnderFalseSizes`, and the script `publishers-manifest-makes-every-donor-a-suspect`.
