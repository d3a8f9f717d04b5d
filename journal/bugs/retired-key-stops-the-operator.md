# A key that `rotate-key` had retired could stop every command of the operator

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** An old copy of `operator/` signed one change, and the tracker reported a split.

**Cause.** That looks just like a rotation in a restored folder, which must be reported.

**Fix.** If a tracker that has caught up confirms the folder's catalogue when the key is rotated, the charter says so, and the old key is powerless. Otherwise, as in a swarm with no donors, the conflict is still reported, and `catch-up --keep mine` dismisses it without the root key.

**Test.** `TestAKeyThatWasRetiredInTouchWithTheSwarmIsPowerless`.
