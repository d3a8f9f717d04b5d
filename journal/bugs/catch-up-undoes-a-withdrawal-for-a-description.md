# `catch-up` undid a withdrawal or a replacement for the sake of a description

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** Since the backup, the operator had only changed a model's licence. On the restored server the model was withdrawn or replaced, and `catch-up` listed the old weights again.

**Cause.** A model's whole entry was one change, and the swarm's change wins.

**Fix.** The weights and the description are joined apart.

**Cost.** None.

**Test.** `TestADescriptionOutweighsNoChangeOfWeights`.
