# A call that ended Llama's open reasoning was not made

**Fixed.**

**Found by** an outside test of [the fix for Llama's reasoning](llamas-family-shows-think-and-call-tags.md), which had caused it.

**How it showed.** The client got no content and no call.

**Cause.** That dialect looked for no call within reasoning.

**Fix.** It does, by the other families' rule: such a call is made if the reasoning is never closed and the call ends the reply.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
