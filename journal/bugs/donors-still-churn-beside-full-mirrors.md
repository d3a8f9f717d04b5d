# With two models short of room, a donor beside full mirrors still evicted and fetched for ever

**Fixed.**

**Found by** an outside test of [the first fix](donors-churn-beside-full-mirrors.md).

**How it showed.** A donor with 86 slices deleted about 100 every 12 s. In the planner's test world, 11 of 600 drawn swarms with full mirrors never stopped.

**Cause.** The donor evicted a spare copy for one needy slice, with the mirrors as its witnesses. For another needy slice, a copy was then moved into that room from a mirror, which refused to delete its own.
The first fix had parted those two steps only when they served the same slice.

**Fix.** Once a donor has refused an eviction, no copy is moved off it that a guessed pinned witness could have evicted again. All 600 swarms now stop.

**Cost.** That holds until the donor's session ends, even if its refusal had another cause. It concerns only the models that some donor has whole.

**Test.** `TestDrawnSwarmsWithFullMirrorsStopMovingCopies`.
