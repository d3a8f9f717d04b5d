# `config disk --force` deleted a withdrawn model's last copies before its spare ones

**Fixed.**

**Found by** an outside test of [the fix for a lowered cap](lowered-cap-deletes-last-before-spare.md).

**How it showed.** The donor deleted 25 of the model's slices, 8 to 10 of them last copies, although 72 had another copy.

**Cause.** A forced deletion took retired slices in the order of a list.

**Fix.** It first deletes those for which it finds a witness within 5 s. Whatever is then still over the cap goes as before, since the owner has asked for the room at once.

**Cost.** The command can take 5 s longer.

**Test.** `TestAForcedCapTakesARetiredModelsSpareCopiesFirst`.
