# If the tracker was restarted or paused during `leave`, the donor stopped handing on, and deleted its copies

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** `leave` ended well within two seconds of the restart. 30 of 102 slices were left with only the seed's copy, although three donors had been fetching them.

**Cause.** Losing the tracker ended the hand-over just as finishing it did. A tracker that was catching up then named the seed as a witness.

**Fix.** The donor waits for a tracker to give orders again, and goes on. If none does within `--patience`, `leave` deletes nothing, and says so. A failure in one swarm no longer keeps it from handing over in the others.

**Cost.** `leave` fails while the only tracker takes over a minute to catch up.

**Test.** `TestLeaveDeletesNothingBeforeATrackerHasHadItCopied`.
