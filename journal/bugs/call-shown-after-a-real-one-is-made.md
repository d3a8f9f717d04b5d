# A shown call was made after a real one, at a limit on tokens, or in a quotation

**Fixed.**

**Found by** outside tests of the clients.

**How it showed.** Llama made a call, showed another in a block of code, and the client was given both. In any family, a block with a call was taken for the whole reply if it followed a real call, or if a limit ended the reply just after it. A call in quotation marks or after `>` was made too.

**Cause.** The parser looked for no code once Llama had made a call, and knew no quotation.

**Fix.** It always looks for code. A block counts as the whole reply only if the model ended that reply and made no other call. A call in quotation marks, or after `>`, is only shown.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
