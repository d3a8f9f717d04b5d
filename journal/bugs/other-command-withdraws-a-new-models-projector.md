# A model was published blind if another command ended while it was being read

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Every picture failed with `unknown model`.

**Cause.** The projector was signed first, and the other command took it for a spare one.

**Fix.** The projector is hashed first, and signed in one change with its model.

**Cost.** None.

**Test.** `TestAProjectorIsSignedOnlyWithItsModel`, and the script `other-command-withdraws-a-new-models-projector`.
