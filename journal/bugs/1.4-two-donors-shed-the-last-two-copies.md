# Two donors that lowered their caps seconds apart deleted both of the last two copies

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** One donor was cut off from one of two trackers for 4 s, and the four slices that it had shed were shed by the other too.

**Cause.** A donor trusted a tracker's listing for all but 16 slices, and slept for 2 s so that trackers would hear of its deletions.

**Fix.** By [the rule for witnesses](../../internal/peer/donor/witness.go), a donor marks a slice before it asks, a witness refuses a slice that it has marked, and each slice needs its own answer, which is good for 30 s. Evictions follow the same rule. Listings only say whom to ask, and the sleep is gone.

**Cost.** The protocol is now 9. A peer of protocol 8 or older is no witness, so a donor stays over a lowered cap until some other holder has upgraded.

**Test.** `TestHonestDonorsNeverDeleteALastSoundCopy`, in which donors shrink, leave, evict, rot, lose files and are cut off at random, and `TestAWitnessThatProvesOnlySamplesIsWorthNothing`.
