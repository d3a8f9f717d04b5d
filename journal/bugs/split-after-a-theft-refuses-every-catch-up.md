# A backup from before a theft could not catch up with a split swarm

**Fixed.**

**Found by** an outside test of thefts and restores.

**How it showed.** Each form of `catch-up` refused and named another, and no change could be signed.

**Cause.** A folder that lacks a theft may use only `--keep swarm`, which refused to choose between two sides that declare the same thefts.

**Fix.** In such a folder, `--keep swarm` keeps the higher version, and prints what the other side loses. Any other folder still refuses.

**Cost.** [The choice is a guess](split-after-a-theft-loses-one-side.md). That is the lesser fault, since the only way past the refusal gave up the changes of both sides.

**Test.** `TestABackupFromBeforeATheftCatchesUpWithASplitSwarm`, and the script `split-after-a-theft-refuses-every-catch-up`.
