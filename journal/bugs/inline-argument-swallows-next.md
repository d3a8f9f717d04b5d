# An indented Qwen3.5 argument that closed on its own line swallowed the next

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** The client got one argument with the other's markup in it, and status 200.

**Cause.** Only tags at the start of a line were counted, however the argument had been opened.

**Fix.** That rule holds only for an argument that was opened on a line of its own, with no indentation.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`.
