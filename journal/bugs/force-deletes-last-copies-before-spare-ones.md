# `config disk --force` deleted last copies, and kept slices that the seed and another donor had

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** The donor deleted 55 of a withdrawn model's 110 last copies, and kept all of a listed model.

**Cause.** A listed slice counted as spare only if two other donors had it. Any other went after every retired slice.

**Fix.** [The order of deletion](../order-of-deletion.md) puts every slice that has a source before any that has none.

**Cost.** `--force` now leaves a listed slice with only the seed before it takes a retired slice's last copy.

**Test.** `TestAForcedCapTakesWhatTheSeedHasBeforeALastCopy`, `TestTheOrderOfDeletionKeepsItsPromises`, and the script of this name. An older test, `TestADonorThatStartsOverItsCapDeletesAWithdrawnModelFirst`, had demanded the bug, since its helper deleted the seed's file. It now keeps that file.
