# A donor that was still checking its disk vouched for damaged files, so a forced donor deleted the last sound copies

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** With the seed away, a donor restarted on a damaged disk. Another was forced during its check, and over 50 of 401 slices lost their only sound copy.

**Cause.** An inventory listed every stored slice as kept, once the first 128 MiB had been checked. Reports and the roll call left unchecked slices out, but it did not.

**Fix.** An inventory lists an unchecked slice as undecided, so it orders no deletion and stands for no leaver's import. And [`--force` needs a proof of each slice](../forced-caps.md), for which the witness reads the file at once.

**Tried.** Leaving those slices out altogether was dropped on paper: a check takes hours, in which every doubled slice would look like a last copy.

**Cost.** None beyond the proofs.

**Test.** `TestAnInventoryPromisesNoUncheckedSlice`, `TestAForcedCapTakesAStrangersProofButNotItsWord`.
