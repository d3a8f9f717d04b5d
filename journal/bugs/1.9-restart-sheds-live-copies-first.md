# A donor that started with a lower cap deleted a live model's copies, and kept a withdrawn one's

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** Within seconds it had deleted all 110 live slices, and still had 210 withdrawn ones.

**Cause.** Slices are marked obsolete only by a sweep, which needs a tracker that has caught up. Shedding did not wait, and counted their bytes in its excess.

**Fix.** For its first three minutes a donor sheds no listed slice in place of one that no sweep has decided about. `--force` deletes retired slices first.

**Cost.** With no tracker that has caught up, a lower cap can take three minutes to hold.

**Test.** `TestADonorThatStartsOverItsCapDeletesAWithdrawnModelFirst`.
