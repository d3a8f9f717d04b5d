# A key that `rotate-key` retired out of touch with the swarm can stop the operator's commands

**Open.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** An old copy of `operator/` signed one change, and the tracker reported a split.

**Cause.** That looks just like a rotation in a restored folder, which must be reported.

**Fix.** If the folder has not been restored, and a tracker that has caught up confirms its catalogue when the key is rotated, the charter says so, and the old key is powerless. Otherwise, as in a swarm with no donors, or in any folder that has been upgraded, moved or given another owner, the conflict is still reported. Ignoring it there [undid newer changes](rotation-after-restore-undoes-changes.md), which is worse.

**Meanwhile** `kestrel catch-up --keep mine`, with the root key, dismisses such a conflict, and `kestrel rotate-key --stolen` ends the old key for good.

**Test.** `TestAKeyThatWasRetiredInTouchWithTheSwarmIsPowerless` has the part that is fixed, and a script shows the rest.
