# A new model that came from a slow chatter stopped the repair of every other

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** One volunteer had imported the new model, and served it at 2 Mbit/s. Three of nine donors died, and no slice of the old model had its third copy back after 100 s.

**Cause.** Copies from a volunteer are ordered as repairs, and the new slices had the fewest copies, so they took all of each donor's slots for repairs. When they fell overdue, their donors were given no more orders. The earlier fix for a large new model covered only copies from the seed.

**Fix.** Slices that have never had three copies have slots of their own on each donor. And a donor is not blamed for being late with a slice that no donor has had.

**Cost.** A donor can now have four such copies on order beside four repairs.

**Test.** `TestARepairDoesNotWaitForANewModelThatComesFromASlowChatter`.
