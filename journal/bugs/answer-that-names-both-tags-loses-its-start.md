# An answer that began by naming both tags of reasoning lost its start

**Fixed.**

**Found by** an outside test of [the fix for reasoning that begins with a space](reasoning-that-begins-with-a-space-is-content.md), which had caused it.

**How it showed.** `<think> and </think> are the tags.` gave the content `are the tags.`, under Llama's template or after closed reasoning. `<think> is the tag`, cut by a limit, gave none.

**Cause.** Any later closing tag, or a limit on tokens, made the text reasoning.

**Fix.** The tags are only mentioned if the sentence goes on from each: a word in lower case follows the first, the text between them is one line with no call, and such a word, a comma or a full stop follows the second. A limit may cut that sentence short.

**Cost.** Unexpected reasoning of one line comes as content if it and its answer both begin with a space and a small letter, or if it begins so and a limit cuts it short. That is [an open bug](lower-case-reasoning-is-content.md). A script that has no spaces or no small letters cannot mention both tags in this way.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
