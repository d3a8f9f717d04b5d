# A `publish --mmproj` that failed left the released model unable to see

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Its projector had been replaced.

**Cause.** The projector was signed before the model was read.

**Fix.** The projector is hashed first, and signed in one change with its model. They also wait together for their files. An outside test of that fix found that a join still settled the two names apart, so it now gives the winning version its projector.

**Cost.** None.

**Test.** `TestAProjectorIsSignedOnlyWithItsModel`, `TestAProjectorWaitsWithItsModelsFile`, and the script `stopped-publish-blinds-the-released-model`.
