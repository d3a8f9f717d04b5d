# A first tracker that named false holders stopped another tracker's repairs

**Fixed.**

**Found by** an outside test of the fixes to copies.

**How it showed.** Its false holders answered every proof with "busy", and 48 of 50 slices had two copies after 110 s, beside an empty donor.

**Cause.** [The check on another tracker's repairs](second-tracker-fills-disks-and-stops-repair.md) took that excuse for a proof.

**Fix.** Only proofs count, and a busy holder is asked again for 3 s. A repair that leaves half of the disk free is not checked at all, since a spare copy could take that room too. A leader whose own names really prove the slice [can still keep repairs out of the other half](lying-tracker-wastes-room.md).

**Test.** `TestAHolderThatOnlyMakesExcusesStopsNoRepair`.
