# A publisher replaced a model that sees with one that does not

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Her `publish` succeeded with no question.

**Cause.** The check ran in her own temporary swarm, and the seed had none.

**Fix.** The seed refuses her a version of such a model.

**Cost.** Only the operator can replace it.

**Test.** `TestAPublisherCannotBlindAModel`, and the script `publisher-blinds-a-seeing-model`.
