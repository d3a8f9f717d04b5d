# An order to evict a slice that the donor was still busy with kept its place for ten minutes

**Fixed.**

**Found by** a reading of the donor's code.

**How it showed.** Only in a test of the planner: the order took one of the donor's four places for repairs.

**Cause.** A donor ignores a second order for a slice, and its answer to the first told the tracker nothing new.

**Fix.** A tracker forgets an eviction after a minute.

**Test.** `TestAnEvictionThatIsNeverAnsweredIsForgotten`.
