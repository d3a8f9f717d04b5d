# A cut-off second site confirmed a replaced version after its tracker restarted

**Fixed.**

**Found by** an outside test of the first fix.

**How it showed.** The stale version was confirmed 26 s after the restart.

**Cause.** That fix asked for every seed that the tracker had met, and a restart forgot them.

**Fix.** The catalogue says which seed counts. [When a catalogue counts as the newest](../when-a-catalogue-is-confirmed.md) has the rule.

**Test.** `TestASpareSeedIsNotTheOperators`.
