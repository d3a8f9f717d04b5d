# A synthetic model in parts gave one reply from the file and another in the swarm

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Both exited 0, and neither reply was the whole model's.

**Cause.** Only the first part was opened, and a layer with no tensors was read as empty.

**Fix.** `run --file` and `publish` refuse a synthetic model that is in parts, or lacks a layer.

**Test.** `TestAPartOfAModelIsRefused`.
