# `config disk --force` deleted a withdrawn model's last copies before its spare ones

**Fixed.**

**Found by** an outside test of [the fix for a lowered cap](lowered-cap-deletes-last-before-spare.md).

**How it showed.** The donor deleted 25 of the model's slices, 8 to 10 of them last copies, although 72 had another copy.

**Cause.** A forced deletion took retired slices in the order of a list.

**Fix.** It first deleted those for which it found a witness within 5 s, and then the rest as before. That held only for small models, since a witness reads ten slices a second after the first 512:
with 761 spare slices and 40 last copies, 36 of the last copies still went. It also took a retired version's last copies before a listed model's spare ones.

Now it also asks the other donors which slices of that version they keep, which takes one round trip for each. The order is: a retired version's spare copies, listed slices that two other donors have,
a retired version's last copies, listed slices with any other holder, and the listed last copies. A tracker's time to answer is counted for each lookup, where all of them together had 3 s.

A donor still counted as having nothing if it took over 3 s to answer, or had yet to hear of the withdrawal. With a slow one, 5 last copies went in place of spare ones.
So a donor answers for any version that it knows, and before any last copy goes, everyone is asked again with 20 s to answer.

**Cost.** The command can take some 10 s longer, and 20 s more for each wait on a silent peer. A donor that lies about what it keeps can spoil the order.

**Test.** `TestAForcedCapWaitsForASlowDonorBeforeItTakesLastCopies`, `TestAForcedCapTakesARetiredModelsSpareCopiesFirst`, `TestAForcedCapTakesSpareCopiesFirstHoweverManyThereAre` and `TestAForcedCapTakesAListedModelsSpareCopiesBeforeARetiredOnesLast`.
