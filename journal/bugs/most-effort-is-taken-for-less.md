# Asking for the most reasoning gave GLM 5.2 and Kimi K3 less than asking for nothing

**Fixed.**

**Found by** an outside test of the clients, which compared logits.

**How it showed.** `reasoning_effort: "max"` gave the prompt of `high`.

**Cause.** The API turned `max` and `xhigh` into `high` before the model was known.

**Fix.** A template is given that level if it names it, or else the other of the two, and `high` only if it names neither. Any quoted mention counts, since GLM's has `max` only as its fallback.

**Cost.** None.

**Test.** `TestTheMostEffortIsTheMostThatATemplateHas`, `TestAFieldIsHonouredOrRefusedWhereverItStands`, and the script `most-effort-is-taken-for-less`.
