# Just after its tracker died, a forced donor with only retired slices deleted last copies before spare ones

**Fixed.**

**Found by** an outside test of forced caps.

**How it showed.** The donor lost 40 of 101 last copies, and kept 50 slices that another donor had. 82c33128 does the same.

**Cause.** A survey learns that the tracker is silent from its lookups of listed slices. With none to look up, it took the tracker's silence about the retired ones for an answer.

**Fix.** Such a donor also asks the donors that it remembers.

**Cost.** One inventory for each remembered donor and retired version.

**Test.** The script of this name.
