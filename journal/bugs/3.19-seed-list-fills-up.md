# Each key that a seed lost left a dead id in the catalogue

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After 64 losses `host` could not start. With two seeds, the new id got the other's address, and four losses pushed the live seed out of new invites.

**Cause.** A new id was only ever appended, at the address of the latest seed.

**Fix.** The data folder records its seed's last id, and the new one takes that entry's place and address. Without the record it replaces the seed beside this machine's tracker. A full list drops its oldest id whose address a later one has taken.

**Test.** `TestASeedsNewIDTakesThePlaceOfItsOldOne`, `TestASeedThatLosesItsKeyLeavesNoOldID`.
