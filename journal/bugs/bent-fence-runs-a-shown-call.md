# A call that was shown in code was still made if the fences were miscounted, or the block had none

**Fixed.**

**Found by** an outside test of [the fix for loose fences](loose-fence-runs-a-shown-call.md), and a reading of the code.

**How it showed.** The model asked "Shall I?", and the client was given the call. A line of the code ended with a fence, a traceback had tildes, a word followed the closing fence, or the opening one followed `1)` or a sentence. So it was in an indented block, and in the middle of inline code. A call right after a closing fence could also come as content.

**Cause.** One miscounted fence made the parser take the inside of a block for the outside. It knew no indented block, and took a closing fence for the start of inline code.

**Fix.** The count is checked against the rest of the reply: if a fence comes before a call, and one after it would open a block that never ends, the call is only shown. So is an indented call that text follows, and one in inline code whose first backtick touches a word.

**Cost.** A call that is meant is not made if a block comes before it, and a stray fence after it. Nor is it if it is indented after a blank line, and text follows it.

**Since then,** [tokens have replaced](../markup-is-tokens.md) that rule. The tests are in `internal/engine/dialect/tokens_test.go`.
