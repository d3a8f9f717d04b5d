# While a large new model trickled from the seed, no other model was repaired

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** 150 s after a donor died, 50 slices still had two copies, with two thirds of the disks empty.

**Cause.** Where the disks could not hold three copies of everything, no slice got a copy while a needier one was waiting, even if that waited only for the seed.

**Fix.** A slice that has lost a copy is held back only by a needier one that has found no room, and never by a first copy. One that has lost all its copies goes ahead of a new model at the seed.

**Test.** `TestARepairDoesNotWaitForANewModelThatWaitsForTheSeed`.
