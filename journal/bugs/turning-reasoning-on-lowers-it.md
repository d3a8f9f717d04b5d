# Turning reasoning on lowered its level, and a level undid turning it off

**Fixed.**

**Found by** a reading of the code.

**How it showed.** With `think: true`, `enable_thinking: true` or `/set think`, GLM 5 and Kimi K3 were told "high", where Python's prompt says "max". A request with `enable_thinking: false` and any `reasoning_effort` reasoned.
A template that compares `reasoning_effort | lower` with "none" was told "low" instead.

**Cause.** `true` was read as the level "medium", and the first field that was given won.

**Fix.** `true` has a value of its own, which gives the template no level. Mistral's template reasons only if it gets one, so a level is added where the prompt would otherwise equal that of "off". Off beats any level.

**Cost.** GLM and Kimi reason for longer under `true`.

**Test.** `TestReasoningThatIsOnlyTurnedOnKeepsTheModelsOwnLevel`, `TestATemplateThatComparesALowerCasedLevelIsToldNone`, and three rows in `internal/httpd/misplaced_test.go`.
