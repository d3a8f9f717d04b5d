# While a slow donor was late with its orders, `status` gave the cause as `no room`

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** The donor had room, and was fetching those slices.

**Cause.** An overdue order was not counted as copying, and its donor was not counted as one that could take the slice.

**Fix.** Such a slice is now said to be copying.

**Test.** `TestStatusDoesNotBlameALateDonorOnWantOfRoom`.
