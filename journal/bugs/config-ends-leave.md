# Changing any limit while `leave` ran made it give up

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It advised `--force`, with a healthy seed in reach.

**Cause.** `leave` set the store's cap to one byte, and the next change of settings put the old cap back.

**Fix.** Leaving is a state of the donor, and not a cap.

**Test.** `TestAChangeOfLimitsDoesNotEndVacating`.
