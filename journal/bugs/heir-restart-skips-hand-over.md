# `leave` stopped handing on if the donors that were taking its slices were restarted cleanly, or paused

**Fixed.**

**Found by** an outside test of the last fixes to `leave`.

**How it showed.** Three heirs were restarted, and within 10 s `leave` had deleted all 102 slices on the seed's word. 13 of them had no donor's copy.

**Cause.** A donor that exits cleanly leaves the index at once, so the tracker saw nobody who could take the slices.

**Fix.** If donors have gone while a leaver was needed, and some of its slices still lack copies, it is released only after a minute in which nobody could take one.

**Cost.** If they have gone for good, `leave` takes a minute longer, and a clean exit its full 8 s.

**Test.** `TestALeavingDonorWaitsAMinuteForAnHeirThatHasGone`.
