# A withdrawn model's last copies were deleted to make a fifth copy of another

**Fixed.**

**Found by** a review, and then shown by an outside test of copies and repair.

**How it showed.** Seconds after a withdrawal some of its slices were on no donor, though every other slice had three copies.

**Cause.** Obsolete slices were reported as plain free room.

**Fix.** A donor says how much of its free room is obsolete, and the planner uses that only for a slice's first three copies. Slices that are fetched for a neighbour never use it.

**Cost.** On full disks, a model's new version has only three copies until the old one's week is over. `Report` has a new field.

**Test.** `TestOnlyAPromisedCopyDisplacesAWithdrawnModel`, `TestObsoleteSlicesAreNotSpareRoom` and `TestSurplusMakesWayForANewModel`.
