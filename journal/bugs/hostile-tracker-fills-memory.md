# A hostile tracker could fill a peer's memory with orders that were declined, or by listing a model many times

**Fixed.**

**Found by** reading the code, in an outside test of the project's security.

**How it showed.** It was not seen on a real node. A test of the session shows both.

**Cause.** Declined orders waited without a limit while the tracker read nothing. Each entry in a tracker's list of models had all of that model's slices reported.

**Fix.** At most some 8,000 declined orders wait, and a tracker that lists a model twice is hung up on.

**Test.** `TestATrackerThatReadsNothingHoldsLittleOfAPeersMemory`.
