# One staged manifest from a publisher kept older nodes from hearing of any ban

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** An engine's name of 900 kB took the catalogue over 1 MiB.

**Cause.** Nothing limited that name, or her bytes or slices.

**Fix.** Only known engines are signed. Her slices are bounded, publishers share half of the catalogue, and none can take it past what protocol 14 reads.

**Cost.** A publisher may list 524,288 slices.

**Test.** `TestAPublishersEntryHasNoPowerOverOtherModels`, and the script `publishers-engine-name-fills-the-catalogue`.
