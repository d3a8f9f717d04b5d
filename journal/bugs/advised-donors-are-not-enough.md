# `status` said that one more donor would be enough, where three were needed

**Fixed.**

**Found by** an outside test of the fixes to repair.

**How it showed.** With that donor added, 38 of a small model's 42 slices had one copy.

**Cause.** It divided the missing bytes by a typical disk, but a donor takes only one copy of each slice.

**Fix.** A new donor counts for at most one copy of the needy slices. Its advised disk allows for the largest of them, and for the reserve.

**Cost.** None.

**Test.** `TestTheDonorsThatStatusAsksForAreEnoughForASmallModel`.
