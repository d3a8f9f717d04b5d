# When the seed died while sending a new model, another model's repair took 72 s instead of 11

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** For a minute most slices stayed at two copies, beside two idle holders and a donor with 4 MB of room.

**Cause.** That room was kept for first copies from the dead seed, both in the tracker's plan and in the donor's store, until the fetches gave up.

**Fix.** A donor that is full, and whose fetch has gained nothing for 2 s, asks whether its slices still have a source. If one has none, it gives that batch up. A tracker no longer rests a donor for failing such a slice.

**Tried.** Leaving such orders out of the tracker's sums is not enough, since a begun slice has its room reserved in the store. A message that calls an order off would need a new protocol, and both ends upgraded.

**Cost.** A lookup every 2 s for each stalled batch of a full donor. A model with a web address always counts as having a source.

**Test.** `TestAFullDonorGivesUpOrdersThatHaveNoSource`, `TestADonorThatGivesUpOnASliceWithNoSourceTakesARepairAtOnce`, and the script of this name.
