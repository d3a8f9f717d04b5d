# `config disk --force` deleted last copies, and kept slices that unenrolled donors had

**Fixed.**

**Found by** an outside test of evictions and forced caps.

**How it showed.** With the seed dead, 26 to 31 of 110 last copies went, while about 80 slices stayed that two unenrolled donors had.

**Cause.** A tracker names as keepers only the donors that count, and an unenrolled donor gives no inventory. So its slices looked like last copies.

**Fix.** Where donors are enrolled, the forced donor makes an ordinary lookup for each slice that seems to be a last copy. If that names a donor that could not be asked, the slice goes after those that a donor has confirmed, and before the rest. A keeper that was asked and did not answer still counts for nothing.

**Cost.** One more lookup for each 256 such slices. Retired slices were overlooked until [such donors were asked themselves](force-overlooks-unenrolled-donors-with-no-tracker.md).

**Test.** `TestAForcedCapTakesWhatAnUnenrolledDonorHasBeforeALastCopy`, and the script of this name.
