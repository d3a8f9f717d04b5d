# With a spare seed and one donor off, a healthy server confirmed nothing

**Fixed.**

**Found by** an outside test of the first fix.

**How it showed.** Replies stayed unconfirmed, also after a `publish`. No release had this bug.

**Cause.** That fix asked for every seed that the tracker had met, or for all the donors that had been there with them.

**Fix.** The operator's own seed is enough again. [When a catalogue counts as the newest](../when-a-catalogue-is-confirmed.md) has the rule.

**Test.** `TestASpareSeedIsNotTheOperators`.
