# Releasing one model took another away from everybody

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With the seed stopped, `release b` also announced the waiting replacement of `a`, which nobody could serve.

**Cause.** If donors had the released model, the command sent the folder's whole catalogue.

**Fix.** `release` goes through the same interim catalogue as every other command, and exempts only its own version.

**Cost.** With a seed that runs but does not answer, `release` waits 6 s for it, as the other commands do.

**Test.** `TestOnlyTheVersionThatDonorsSupplyGoesOutWithoutTheSeed`, and the script `release-announces-another-models-waiting-version`.
