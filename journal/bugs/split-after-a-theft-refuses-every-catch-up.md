# A backup from before a theft could not catch up with a split swarm

**Fixed.**

**Found by** an outside test of thefts and restores.

**How it showed.** Each form of `catch-up` refused and named another, and no change could be signed.

**Cause.** A folder that lacks a theft may use only `--keep swarm`, which refused to choose between two sides that declare the same thefts.

**Fix.** The operator can name a side, with `--keep STAMP`. At first `--keep swarm` kept the higher version, which [was a guess](split-after-a-theft-loses-one-side.md).

**Cost.** The other side's changes must be made again. The command prints them.

**Test.** `TestABackupFromBeforeATheftCatchesUpWithASplitSwarm`, and the script `split-after-a-theft-refuses-every-catch-up`.
