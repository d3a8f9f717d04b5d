# A `rotate-key --stolen` that had undone nothing did not leave the folder behind the swarm

**Fixed.**

**Found by** an outside test of thefts and restores.

**How it showed.** A restored folder declared a theft in the thief's own epoch. The guide's cue to run the command again never came, so a donor kept the thief's ban and refused a later withdrawal.

**Cause.** [Judging a stolen key by its name](../a-stolen-key-is-judged-by-name.md) made `Retires` cover that key in epochs that the charter does not overrule.

**Fix.** That clause of `Retires` is undone. `catch-up` still passes over a copy whose key another of the swarm's copies declares stolen.

**Cost.** Such a catalogue stops the operator's commands, and its denials are heeded, until `rotate-key --stolen` or `catch-up`.

**Test.** `TestATheftThatHasUndoneNothingLeavesTheFolderBehind`, and the script `early-stolen-no-longer-says-behind`.
