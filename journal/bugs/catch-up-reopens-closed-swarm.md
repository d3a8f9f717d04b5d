# `catch-up --keep mine` or `--keep swarm` brought revoked invites back, and could open a closed swarm

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** An invite that the dropped side had revoked worked again, and so did the public one.

**Cause.** Choosing a side dropped all of the other's changes, although a revocation is promised to be for good.

**Fix.** The joined catalogue has the revocations of both sides. Those of a retired key count only if its changes are taken.

**Test.** `TestCatchingUpUndoesNoRevocation`.
