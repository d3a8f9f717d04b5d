# A restored server confirmed a replaced version once the donors with the newer catalogue had timed out

**Fixed.**

**Found by** an outside test of the first fix.

**How it showed.** With seven donors on 28 kbit/s, the stale version was confirmed after 97 to 121 s.

**Cause.** A claim stood only while its session was being heard, and on a choked link sessions fall silent and begin again.

**Fix.** A claim belongs to the network, and stands until a catalogue has come from there. Each network that still owes one gives all of them more time.

**Test.** `TestNothingIsConfirmedWhileANewerCatalogueMayBeArriving`.
