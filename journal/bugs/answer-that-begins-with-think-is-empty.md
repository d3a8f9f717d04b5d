# An answer that began by naming `<think>` came as reasoning

**Fixed.**

**Found by** an outside test of [the fix for reasoning that was not asked for](unasked-reasoning-reaches-content.md), which had caused it.

**How it showed.** The client got no content, unless a space followed the tag. Under Llama's template it got none even then.

**Cause.** Only a space showed that the tag was mentioned.

**Fix.** After closed reasoning, and under Llama's template, the tag opens reasoning only if a line break follows it, or if a closing tag comes later. A limit on tokens counts as such a tag, so that a call that was only drafted is not made.

**Cost.** Such a reply is held back until that closing tag or its end, if no line break follows its first tag. The tokens that were held back do not count as `reasoning_tokens`.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
