# `leave` could wait for ever for a donor that never finished reading its disk

**Fixed.**

**Found by** an outside reading of the code.

**How it showed.** A test of the planner showed that the leaver was never released. It gives up by itself only after 90 s in which it sends nothing, and chats can keep it sending.

**Cause.** [The wait for a donor that is away](outage-skips-hand-over.md) had no limit.

**Fix.** That wait ends after ten minutes in which no other donor could take anything. Each slice still needs its witness.

**Test.** `TestALeavingDonorDoesNotWaitForEverForADonorThatReadsItsDisk`.
