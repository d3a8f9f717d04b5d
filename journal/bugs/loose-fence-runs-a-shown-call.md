# A call that was shown in code was made if a fence shared its line with other text

**Fixed.**

**Found by** an outside test of [the fix for stray fences](fence-within-code-hides-a-call.md).

**How it showed.** A sentence followed the closing fence, inline code came before the opening one, or spaces stood between the call and its backticks. A real call was missed after a block that was closed at the end of its last line.

**Cause.** That fix took any text after a fence for a language, and knew few of the ways in which models bend Markdown.

**Fix.** Only a word counts as a language. A fence at the end of a line may follow inline code, and may close a block. Inline code may be padded with a space.

**Cost.** A line of code that itself ends with three backticks is taken for the end of its block. [A later fix](bent-fence-runs-a-shown-call.md) keeps that from running a call.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
