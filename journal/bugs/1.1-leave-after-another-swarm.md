# After a chat in another swarm, `leave` deleted the first swarm's last copies

**Fixed.**

**Found by** an outside test of copies and repair.

**How it showed.** `leave` thanked the owner, and 110 of 110 slices were on no disk.

**Cause.** It handed over only in the swarm that was joined last, where the first swarm's slices counted as free room, and then removed the whole folder.

**Fix.** `leave` hands over in each swarm whose slices the donor has. Only the donor deletes slices, one by one. Without `--force`, the folder goes only when no whole slice is left in it.

**Cost.** If a swarm is gone for good, its slices need `--force`.

**Test.** `TestLeaveHandsOverInTheSwarmThatWasDonatedTo`.
