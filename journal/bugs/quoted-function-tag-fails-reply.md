# An answer that quoted `<function=NAME>` failed

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** With any tool on offer, Qwen3.5's answer got a 503.

**Cause.** That tag opens a call that lacks its first tag, and any word passed for a tool's name.

**Fix.** It opens a call only if it names an offered tool, or a call's closing tags follow.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`.
