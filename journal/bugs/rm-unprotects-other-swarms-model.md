# `rm` in one swarm let another user's chat evict the same model of another swarm

**Fixed.**

**Found by** an outside test of the commands.

**How it showed.** The same file was published under one name in two swarms, and pulled in both. After `rm` in one, another user's chat evicted the weights that had been kept for the other.

**Cause.** Both swarms' models have one manifest, and so one mark of ownership, which `rm` deleted.

**Fix.** The mark stays while another swarm keeps that version.

**Test.** `TestAModelThatIsRemovedInOneSwarmStaysTheOwnersInAnother`.
