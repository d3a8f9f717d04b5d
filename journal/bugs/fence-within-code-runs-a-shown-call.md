# A call that was shown in a block of code was made if the earlier text had a stray fence

**Fixed.**

**Found by** an outside test of [the fix for calls in code](call-in-a-block-of-code-is-made.md).

**How it showed.** The model asked "Shall I?", and the client was given the call. An earlier block had three backticks in a string, a sentence had three tildes, or the block was nested in one of Markdown.

**Cause.** The [same](fence-within-code-hides-a-call.md) miscount of fences, the other way round.

**Fix.** Fences are found by their lines, and one that names a language opens a block within the open one.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
