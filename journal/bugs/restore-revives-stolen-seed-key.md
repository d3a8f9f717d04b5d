# After `rotate-key --stolen-folder`, a restore signed the stolen seed key back into the catalogue

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The backup had the new `operator/` and the old `identity.key` files. `host` listed the stolen seed, with which the thief got into a closed swarm, and advised adding the stolen tracker.

**Cause.** Nothing recorded that those keys had been stolen.

**Fix.** `--stolen-folder` and `seeds --remove` ban the ids that they replace or remove. A tracker or seed in the operator's data folder sets a banned key aside and makes another, and `trackers --add` refuses a banned id. The command and the guide ask for a new backup.

**Test.** `TestAStolenKeyThatABackupBringsBackIsNotUsed`.
