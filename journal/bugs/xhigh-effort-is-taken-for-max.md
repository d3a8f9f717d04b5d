# A request for `xhigh` reasoning got `max`, although the model has both

**Fixed.**

**Found by** an outside test of [the fix for the highest level](most-effort-is-taken-for-less.md).

**How it showed.** The prompt was the one that Python gives for `max`.

**Cause.** That fix made one level of the two. We had seen no template with both, but Beam 1.0's has.

**Fix.** They stay apart, and the one that was asked for is tried first.

**Cost.** None.

**Test.** `TestTheTwoHighestLevelsStayApartIfATemplateHasBoth`, and the script `xhigh-effort-is-taken-for-max`.
