# A call that the model only showed in a block of code was made

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Qwen3 showed a call in a block of code and asked "Shall I run it?", and the client was given the call. So it was with Llama if the block ended the reply. A block that showed only the form of a call failed the reply.

**Cause.** Only calls without tags could count as quoted, and only by the text after them.

**Fix.** In every family, a call within a block of code or between backticks is content. It is still made if the block is all of the content and has nothing else, or if the model never closes the block.

**Cost.** If Llama announces a call and then writes it in a block of code, the call is not made. Nothing tells that from an example, and running an example is the worse mistake.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
