# A seed that had been advertised beside its own tracker did not move with it

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** With `tracker` and `seed` as separate commands, the seed stayed listed at its old address.

**Cause.** The fix of [the advertised address](host-forgets-an-advertised-address.md) took the machine's own tracker for another.

**Fix.** It asks whether the data folder has that tracker's key.

**Cost.** None.

**Test.** `TestASeedThatWasAdvertisedBesideItsOwnTrackerMovesWithIt`.
