# A donor whose session moves during its trial can wait ten minutes to count

**Open.**

**Found by** the set-up of `proofs-jam-the-seeds-disk`, which stuck in two of four runs on a busy machine. One of those was examined.

**How it shows.** A new donor has every slice of a small catalogue, and yet stays on probation for ten minutes. It serves its copies meanwhile, and none is lost.

**Cause.** Progress on probation belongs to the session. If that moves from TCP to UDP during the trial, the donor starts again, and now lacks no slice with which it could be tried.
[The remedy](../mirrors-and-imports.md#a-mirror-waits-for-its-trial) is for a tracker to carry probation across such a move.

**Test.** None yet.
