# Under Llama's headers, reasoning and the tags of calls came as content

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A model with Llama's template that reasons in `<think>` gave the tags and the reasoning as content, and a call that it only drafted there was made. rnj-1, which has Llama's headers and writes `<tool_call>`, left those tags in the content.

**Cause.** Llama's dialect knew no reasoning, and its headers decided the family before `<tool_call>` could.

**Fix.** Llama's dialect knows `<think>`, and reads what follows the reasoning as it reads the start of a reply. A template that has both those headers and `<tool_call>` gets Qwen3's markup.

**Cost.** A reply of Llama's that ends reasoning which it has not opened now fails, as in the other families.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
