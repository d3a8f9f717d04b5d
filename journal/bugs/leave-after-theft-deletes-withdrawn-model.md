# After `rotate-key --stolen`, `leave` deleted the last copies of a model that the operator had withdrawn

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The model's only donor deleted all 30 slices with no witness, and reported success.

**Cause.** `leave` [spared retired versions](leave-deletes-withdrawn-last-copies.md) unless they were disowned, and a theft disowns every version that is not listed, including the operator's own.

**Fix.** Disowned versions are spared for their week too.

**Cost.** The last copies of a thief's model hold `leave` up in the same way. `--delete-replaced` gives them up if the name is still listed, and otherwise it takes `--force`.

**Test.** `TestLeaveKeepsTheLastCopiesOfAWithdrawnModelAfterATheft`.
