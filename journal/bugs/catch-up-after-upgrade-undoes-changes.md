# Without a common ancestor, `catch-up` undid the swarm's changes or dropped the folder's

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** If the swarm's catalogue came from 0c4d4d6, or was over 256 versions ahead, a withdrawn model and a lifted ban came back, and `--dry-run` printed nothing.

**Cause.** It joined against an empty catalogue, or took assumed descent for proof.

**Fix.** The folder notices that it has been restored, by its catalogue's time of change, and joins against the catalogue that it had then. If it cannot tell, it refuses until the operator chooses with `--keep`. It prints what changes for the swarm as well as for the folder.

**Test.** `TestAFolderCatchesUpWithASwarmThatHasForgottenIt`.
