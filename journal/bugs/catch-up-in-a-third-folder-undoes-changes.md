# `catch-up` in a folder that was older than a fork undid the swarm's newest changes

**Fixed.**

**Found by** a second outside test of the operator's commands.

**How it showed.** A model went back a version, and a removed donor was enrolled again.

**Cause.** Each side was compared with the folder's own old catalogue, so what both had inherited passed for the second side's change.

**Fix.** A side is compared with the newest ancestor that it shares with any that is joined already. If the folder lacks that, the command refuses, and names the folder in which it works.

**Cost.** Such a folder must choose a side, or leave the join to another.

**Test.** `TestAFolderThatIsOlderThanASplitDoesNotJoinItsSides`, and the script `catch-up-in-a-third-folder-undoes-changes`.
