# With the swarm out of reach, `--force` took 26 s instead of 2

**Fixed.**

**Found by** a second outside test of the fixes to donors' deletions.

**How it showed.** The tracker, the seed and the other donor had been stopped. Our survey of other copies had caused the wait.

**Cause.** It waited for the donors, and then for the origins, in each of two tries.

**Fix.** It asks them together. The same case took 19 s.

**Cost.** That is still far more than 2 s, and we keep it: a slow answer is what tells a last copy from a spare one.

**Test.** The script of this name. No Go test asserts a time.
