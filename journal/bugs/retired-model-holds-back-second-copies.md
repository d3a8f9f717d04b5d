# On disks full of a retired model, no new slice got a second copy until a slow model had wholly arrived

**Fixed.**

**Found by** an outside test of [the fix for spare copies](spare-copies-outlive-withdrawn-model.md), which had caused it.

**How it showed.** While one model trickled from its seed, a small one from a fast web server still had one copy of each slice after a minute.

**Cause.** A slice may get ahead of the others only as far as the disks could hold that many copies of everything, and a retired model's room was left out of that sum.

**Fix.** That room now counts for the first three copies, for which a retired model does make way.

**Test.** `TestASlowModelHoldsBackNoSecondCopyOnDisksFullOfARetiredOne`.
