# No staged version got a copy while too few donors wanted some other model

**Fixed.**

**Found by** an outside test of donors' copies.

**How it showed.** Five donors with 240 MB free wanted the staged version. After 60 s it had no copy.

**Cause.** Staged models wait while a released slice has fewer copies than there are donors, up to three. That counted the donors which leave its model out.

**Fix.** It counts only those that take the model. [A shortage holds back only the donors that take its model](../choices-in-placement.md).

**Cost.** Up to three more rounds in a plan.

**Test.** `TestAStagedVersionWaitsForNoModelThatItsDonorsLeaveOut`.
