# Staged copies made way at random, and left some slices with one copy while others had three

**Fixed.**

**Found by** reading the planner, and shown in its test world.

**How it showed.** With the seed away, a third of a staged model's copies made way for a repair. Of 60 slices, 16 were left with one copy and 16 with three.

**Cause.** The tracker drew the copy to evict from all of a donor's staged ones.

**Fix.** It draws from those that would keep the most copies, after the evictions that are under way. All 60 then keep two.

**Cost.** None.

**Test.** `TestTheStagedSlicesWithMostCopiesYieldFirst`.
