# A background pull ended without a word when the model was published again

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A corrected chat template stopped it at 84%, and neither `list` nor the log said so.

**Cause.** The goal named one version, and was deleted when that was no longer listed.

**Fix.** It follows a new version that has mostly the same weights. Otherwise it stays, and `list` and the log say why it has stopped.

**Test.** `TestABackgroundPullFollowsOnlyTheSameWeights`.
