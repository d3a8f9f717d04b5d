# A removed tracker that still ran could make a ban go out with an earlier version of a model

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** While the listed tracker was silent for 6 s, the command signed an interim catalogue with the versions that the removed tracker had last heard of.

**Cause.** Any tracker that ran on the machine was taken to show what the seed had passed on.

**Fix.** Only a listed one is.

**Test.** `TestARemovedTrackersCatalogueHoldsNoModelBack`.
