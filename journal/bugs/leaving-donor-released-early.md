# A leaving donor could be released while its slices still waited for a free donor, or never be released

**Fixed.**

**Found by** an outside reading of the donor's code.

**How it showed.** A test of the planner showed the first. The second was reasoned.

**Cause.** A donor was needed only for copies that were on their way, and for any donor on probation, even a silent one. `leave` waited for the tracker with no limit.

**Fix.** A donor is also needed while a counted donor has room for one of its short slices. `leave` stops waiting when nobody has fetched anything for 90 s, and still keeps every last copy.

**Test.** `TestALeavingDonorStaysWhileItsSlicesWaitForAFreeDonor`.
