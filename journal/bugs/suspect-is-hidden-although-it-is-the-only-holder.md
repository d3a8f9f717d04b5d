# A tracker named no holder of a slice that only a suspect had

**Fixed.**

**Found by** reading the code, and then shown by the test below.

**How it showed.** A lookup had no source, although a connected donor had the slice. One rotten file makes a donor a suspect, and after repeated failures it stays one for up to an hour. That is just when its other copies should be fetched.

**Cause.** Nobody was ever sent to a suspect.

**Fix.** If no other peer, seed or web server has a slice, a lookup names up to four suspect donors as ones that may have it. Every chunk is verified, as always. The copy still does not count, and no repair is ordered from it, since a liar's claims would then make honest donors fail orders and rest. A chatter that has fetched the slice is a source for repairs.

**Cost.** A chat on a slice that is really lost may try some liars before it fails.

**Test.** `TestASuspectIsNamedOnlyForASliceThatNobodyElseHas`.
