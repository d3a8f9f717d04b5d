# Every `leave` waited 8 s at its end for nothing

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The `leave` of a small, idle donor took 9 s.

**Cause.** A donor hands over whenever it stops, and a tracker releases it only once.

**Fix.** The donor remembers its release.

**Test.** `TestADonorThatHasBeenReleasedDoesNotWaitAgain`.
