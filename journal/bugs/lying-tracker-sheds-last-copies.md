# One lying tracker had `leave` delete last copies, though every donor was honest

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** The tracker listed a small donor as the holder of everything, and 36 of 74 slices were lost.

**Cause.** The witness proved only the 16 slices that the tracker called the scarcest.

**Fix.** [Each slice needs its own proof](1.4-two-donors-shed-the-last-two-copies.md). The trackers also take turns at naming holders, so that a liar cannot hide them.

**Test.** `TestADonorKeepsEachSliceThatItsWitnessCannotVerifyAndKeep`.
