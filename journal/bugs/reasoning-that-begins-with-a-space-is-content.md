# Reasoning that began with a space came as content

**Fixed.**

**Found by** an outside test of [the fix for answers that name the tag](answer-that-begins-with-think-is-empty.md), which had caused it.

**How it showed.** Under Llama's template, or with reasoning turned off, `<think> Hm. </think> Hello!` was all content, and a call that was only drafted there was made.

**Cause.** A space after the tag settled that it was only mentioned.

**Fix.** A later closing tag makes it reasoning, whatever follows the opening one.

**Cost.** If an answer begins by naming `<think>` and later names `</think>`, the text between them comes as reasoning, as it does at the start of any other family's reply. [A later fix](answer-that-names-both-tags-loses-its-start.md) spares a sentence that goes on from both.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
