# After `catch-up`, the operator's own commands were refused by a swarm that had been closed since the backup

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `status`, `list` and `doctor` told the operator to ask the operator for a new invite.

**Cause.** A folder that was merely behind took the swarm's catalogue as it was, and lacked the ticket of the operator's invite in it.

**Fix.** `catch-up` then signs a new invite for the operator. If the folder lacks the signing key, the `rotate-key` that must follow does.

**Test.** `TestAFolderThatCatchesUpWithAClosedSwarmHasAnInvite`.
