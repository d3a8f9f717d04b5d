# After a withdrawal, `leave` found no other copy of slices that running donors held

**Fixed.**

**Found by** an outside test of [the fix for withdrawn models](leave-deletes-withdrawn-last-copies.md).

**How it showed.** Seven donors left one after another, and the fifth or sixth was told to use `--force`.

**Cause.** The tracker remembered only four holders of each slice.

**Fix.** It remembers them all. If it knows of none that is connected, as after a restart, it names other donors to try. That finds the copies in a small swarm, but may not in a large one.

**Test.** `TestEveryHolderOfAWithdrawnModelCanBeNamedAsAWitness`.
