# A new slice that fitted on only one donor stopped every eviction for a repair

**Fixed.**

**Found by** an outside test of the fixes to repair.

**How it showed.** 60 s after two deaths, 50 of 401 slices had two copies, beside 123 with four.

**Cause.** While a needier slice had no room, the others could use only free room, even on disks that were too small for that slice.

**Fix.** They may also have surplus copies evicted, on the donors that are not being cleared for a needier slice. They still move no copies. The repair now takes 5 s.

**Cost.** None.

**Test.** `TestASliceThatFitsOnOneDiskStopsNoEvictionForARepair`.
