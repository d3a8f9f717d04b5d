# After a theft that 0c4d4d6 had declared, a withdrawn model could answer as the current one

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The operator changed a tracker, and a volunteer ran `status`. Its offline answers then no longer said that the model was withdrawn.

**Cause.** That version did not date its thefts, so each later charter seemed to be news of one, which reinstates the versions that it does not disown.

**Fix.** A notice reinstates nothing unless it has a theft that the node's own catalogue lacks.

**Cost.** None.

**Test.** `TestALaterCharterIsNoNewsOfAnUndatedTheft`.
