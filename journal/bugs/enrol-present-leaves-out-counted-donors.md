# Just after a replacement, `enrol --present` left out five of six donors

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** One donor was enrolled, and the other five stopped counting.

**Cause.** The command passed over donors with no slices, and a tracker counts only those of listed versions.

**Fix.** It takes every established donor. The tracker says which those are.

**Cost.** One more field in protocol 11.

**Test.** `TestWhichOfThePresentDonorsAreEnrolled`, and the script `enrol-present-leaves-out-counted-donors`.
