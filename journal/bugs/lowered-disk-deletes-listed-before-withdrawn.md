# After the seed had been away, a lowered `disk` deleted the current model and kept the withdrawn one

**Fixed.**

**Found by** an outside test of donated copies.

**How it showed.** When the seed came back after 55 s, the donor deleted 100 of the current model's 110 slices, and none of the withdrawn one's.

**Cause.** A search that no anchor had answered was taken to show that the retired slices were last copies, for up to ten minutes. Meanwhile only listed slices were put to the seed.

**Fix.** Any answer from a seed that the search has not heard [ends that verdict](repair-ignores-the-returned-seed.md). Shedding works out its need again at each deletion, so the very proofs that bring the news delete nothing.

**Cost.** One batch of proofs is wasted.

**Test.** `TestWithheldRoomIsOfferedAgainWhenTheSeedReturns`, and the script of this name.
