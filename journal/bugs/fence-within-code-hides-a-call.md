# A real call came as content after a block of code that had three backticks within a line

**Fixed.**

**Found by** an outside test of [the fix for calls in code](call-in-a-block-of-code-is-made.md).

**How it showed.** The call was not made, and its markup was shown, if another block followed it or a limit cut a later call. Two stray backticks around a call did the same, and so did fences in the arguments of a broken call after a block that was left open.

**Cause.** That fix took three backticks or tildes anywhere in a line for a fence, so the block's real end seemed to open another.

**Fix.** A fence must begin its line, or end one after a colon or with a language. One that names a language never closes a block. Inline code must touch the call on one side, and a broken call's own arguments close nothing.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
