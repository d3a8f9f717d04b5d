# A call that Llama only quoted was made again, if a tag, a bracket or a comma ended its line

**Fixed.**

**Found by** an outside test of [the fix for a list of calls](llama-list-of-calls-is-text.md).

**How it showed.** The model asked whether to go on, and the client was given the call.

**Cause.** That fix looked only at the rest of the call's line.

**Fix.** A bracket or a comma after a call is no sentence only if the reply ends there.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
