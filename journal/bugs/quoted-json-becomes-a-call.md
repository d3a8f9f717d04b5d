# Llama's prose that quoted the JSON of a call became a call

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** "You would send {…} but I will not" made the client run the tool.

**Cause.** Llama's calls have no tags, so any JSON with an offered tool's name and parameters counted as one.

**Fix.** Within the content, such JSON is only quoted if its line goes on after it, or if it is in a block of code that more text follows. JSON that begins or ends the reply, or has its line to itself, is still a call, since nothing tells it from one. [A later fix](call-in-a-block-of-code-is-made.md) goes further for blocks of code.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
