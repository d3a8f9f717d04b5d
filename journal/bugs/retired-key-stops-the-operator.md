# A key that `rotate-key` had retired could stop the operator's commands

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** An old copy of `operator/` signed one change, and the tracker reported a split. `ban` then failed, and `catch-up` would have taken that key's model.

**Cause.** That looks just like a rotation in a restored folder, where the other changes are the operator's own. The first fix tried to tell the two apart, and had the rotation overrule the old key if it seemed safe. A wrong guess [undid newer changes](rotation-after-restore-undoes-changes.md), so the guess had to be so cautious that it seldom applied.

**Fix.** Only `--stolen` undoes anything. A plain rotation records in the charter that the earlier keys are retired. A node that has other changes under such a key keeps them, and the operator is told, but commands go on signing and trackers go on confirming. `catch-up` takes those changes only with `--keep both` or `--keep swarm`, and `--keep mine` dismisses them without the root key.

A rotation retires nothing while no tracker that has caught up confirms the folder's catalogue. Other changes [may then be the operator's](rotation-after-a-rollback-confirms-a-replaced-version.md), so commands refuse until `catch-up`. There, `--keep mine` with the root key retires the old key.

**Cost.** The charter gains `retired_before`, so earlier builds refuse to sign after a rotation. A node that hears a retired key's change before it hears of the rotation stays on that change until the operator has run `catch-up`.

**Test.** `TestARetiredKeyStopsNothingAndARotationUndoesNothing`, `TestKeepingTheSwarmsChangesRevivesNoKey`.
