# A lone tracker confirmed a replaced version when donors woke beyond a cut

**Fixed.**

**Found by** an outside test of the first fix.

**How it showed.** Three of four donors were off when the link to the seed was cut, and came back on the seed's side. The tracker had lost no donor, and confirmed.

**Cause.** No count of a few donors shows that a change cannot have gone round the tracker.

**Fix.** That rule is gone.

**Test.** `TestAFewDonorsConfirmNothingOnceTheSeedHasGone`.
