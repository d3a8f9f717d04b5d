# A Qwen3.5 argument swallowed the next, if both tags followed its value on one line

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** The client got one argument with the other's markup in it, and status 200.

**Cause.** Of the two ways to find a value's end, the first that found one was taken.

**Fix.** The value is read both ways, and the reply fails if they differ. The same text can be a careless call or a quoted fragment, and guessing would let quoted text choose a call's arguments.

**Cost.** Such a call gets a 503.

**Test.** `TestACallThatCannotBeReadFailsTheReply`.
