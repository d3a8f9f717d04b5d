# A donor with room for one slice got no trial while any copy was missing

**Fixed.**

**Found by** a review of the promises, which had made an exception of it.

**How it showed.** Where nobody was trusted, such a donor stayed on probation for as long as some slice was too large for it, or had no source.

**Cause.** A trial is kept like any copy, so a tiny disk was saved for a missing copy, even for one that could not use it or had room elsewhere.

**Fix.** It is saved only while [no spare copy may be made at all](../room-without-trust.md), and a missing one would fit on it.

**Cost.** In so tight a swarm, an empty donor's trial still waits until that slice has a source. It has no copy to count meanwhile.

**Test.** `TestATinyDonorIsTriedOnASpareCopyIfNoMissingOneNeedsItsRoom`. `TestTrialsDoNotFillTinyDisksWithSpareCopies` guards the other side.
