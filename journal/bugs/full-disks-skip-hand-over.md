# Among full disks, a leaving donor was released while room was still being made for its slices

**Fixed.**

**Found by** an outside reading of the code.

**How it showed.** In a test of the planner, it was released when its slices had no other donor's copy. `leave` would have deleted them on the seed's word.

**Cause.** The tracker looked for donors that had room, and not for evictions that were about to give them some.

**Fix.** A leaver whose slices lack copies is also needed while any counted donor is evicting a copy, or moving one.

**Test.** `TestALeavingDonorStaysWhileRoomIsBeingMadeForItsSlices`.
