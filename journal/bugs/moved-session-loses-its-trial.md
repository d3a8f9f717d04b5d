# A donor whose session moved during its trial waited ten minutes to count

**Fixed.**

**Found by** the set-up of `proofs-jam-the-seeds-disk`, which stuck in two of four runs on a busy machine. One of those was examined.

**How it shows.** A new donor has every slice of a small catalogue, and yet stays on probation for ten minutes. It serves its copies meanwhile, and none is lost.

**Cause.** Progress on probation belongs to the session. If that moves from TCP to UDP during the trial, the donor starts again, and now lacks no slice with which it could be tried.

**Fix.** [A tracker remembers whom it has given a trial](../mirrors-and-imports.md#a-mirror-waits-for-its-trial), and tries such a donor again on a slice that it has.

**Test.** `TestADonorThatReconnectsDuringItsTrialIsTriedAgain`.
