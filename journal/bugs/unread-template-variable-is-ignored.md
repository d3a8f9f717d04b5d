# A variable that the template never reads was ignored in silence

**Fixed.**

**Found by** an outside test of [an earlier fix](kept-reasoning-is-refused.md), before any release had it.

**How it showed.** With `thinking_budget: 0`, Qwen3 still reasoned, with status 200.

**Cause.** Any variable was passed on. The test that had demanded a refusal of an unknown one had been changed to suit that.

**Fix.** The engine refuses a name that the template's code lacks, apart from `preserve_thinking` and `clear_thinking`, which clients send to every model.

**Cost.** The refusal comes only once the model has loaded.

**Test.** `TestAVariableThatTheTemplateNeverReadsIsRefused`.
