# A lowered `disk` was not met within its minute if the seed had lost another model's file

**Fixed.**

**Found by** an outside test of the fixes to donors' deletions.

**How it showed.** After 75 s the donor was still about 200 kB over a cap of 2.9 MB.

**Cause.** Slices that the seed would not prove gathered at the head of the order. We had thought that doubling the plan after fruitless rounds would get past them, but any progress reset it.

**Fix.** The donor remembers each refusal by a seed until nothing else is left to try, and plans past it in the same round.

**Cost.** Memory for those refusals.

**Test.** `TestACapIsMetFromTheModelWhoseFileTheSeedStillHas`, and the script of this name.
