# A `leave` that was stopped for 90 s gave up handing on as soon as it was continued

**Fixed.**

**Found by** an outside test of the fixes to `leave`.

**How it showed.** It deleted its copies on the seed's word, while other donors were still fetching them.

**Cause.** The hand-over ends when nobody has fetched anything for 90 s, and the time for which the process was stopped counted.

**Fix.** Only time for which it is running counts.

**Test.** `TestTimeForWhichALeavingDonorWasStoppedDoesNotUseUpItsPatience`.
