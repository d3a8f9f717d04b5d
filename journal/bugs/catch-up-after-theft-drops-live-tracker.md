# After a theft and a restore, `catch-up` put a dead tracker in place of the live one

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The server had been restored with a new tracker key, and the swarm had declared a theft since the backup. Only `--keep swarm` was allowed, and the server then had no listed tracker.

**Cause.** `--keep swarm` dropped all of the folder's changes, even those that the root key had signed.

**Fix.** Where a theft forces that choice, the trackers that the folder has added stay, unless the swarm has banned them. A tracker that the folder has only moved is not taken back, since its key may be the stolen one.

**Test.** `TestCatchingUpWithATheftKeepsTheRestoredServersNewTracker`.
