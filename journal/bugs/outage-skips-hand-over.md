# `leave` stopped handing on if the tracker or the other donors were off the network for 17 s

**Fixed.**

**Found by** an outside test of the fixes to `leave`.

**How it showed.** After an outage of 20 s, `leave` deleted all 102 slices on the seed's word. 22 of them had no donor's copy.

**Cause.** A silent donor does not count, so the tracker saw nobody who could take the slices, and released the leaver.

**Fix.** A leaver is not released while it is silent itself, or while a donor that has room is silent or still reading its disk. It still gives up after 90 s in which nobody fetches anything.

**Cost.** If the only donor with room has just died, `leave` takes 90 s longer, and a clean exit takes its full 8 s.

**Test.** `TestALeavingDonorStaysThroughAnOutage`.
