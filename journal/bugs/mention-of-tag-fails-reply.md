# A reply that only mentioned a tag could fail

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** `<tool_call>` before a full stop, and `<arg_key>` in a GLM argument, gave a 503.

**Cause.** A full stop passed for a tool's name, and a mere tag for the opening of an argument.

**Fix.** A name must begin with a letter, a digit or an underscore, and only a whole opening of an argument counts.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`.
