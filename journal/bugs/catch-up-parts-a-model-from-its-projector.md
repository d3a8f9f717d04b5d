# `catch-up` parted a model from its projector

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The swarm's version was listed with the folder's projector, or with none.

**Cause.** A join settled the two names apart.

**Fix.** It gives the winning version its projector, or says why it cannot.

**Cost.** None.

**Test.** `TestAJoinKeepsAModelWithItsProjector`, and the script `catch-up-parts-a-model-from-its-projector`.
