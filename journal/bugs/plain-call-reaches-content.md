# Four plain forms of a call reached the client as content

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** They were Llama's call with only a name, and with a control token and a `type` before it, and Qwen3.5's without its first tag, and with `</think>` in an argument while its reasoning was open.

**Cause.** The parser knew none of them for a call.

**Fix.** It reads all four.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`.
