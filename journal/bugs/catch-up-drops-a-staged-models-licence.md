# `catch-up` dropped the licence that the operator had given a staged model

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The restored folder released a model that the swarm had as staged, with a licence from `describe`. After the join it had none.

**Cause.** The join looked for texts only among released models. It also took the description and the licence as one, and could give the winning version the licence in the loser's file.

**Fix.** Each text is joined by itself. What the operator has set for the name stays, on a staged entry too. Any other text, and the web address, is that very version's. [The entry says which is which](restore-pins-an-old-licence-on-new-versions.md).

**Cost.** None.

**Test.** `TestAJoinKeepsTheLicenceThatAStagedModelWasGiven`, `TestAJoinGivesNoVersionTheLicenceOfAnothersFile`, and the script `catch-up-drops-a-staged-models-licence`.
