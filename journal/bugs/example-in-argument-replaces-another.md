# Markup that a Qwen3.5 argument quoted replaced another argument

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** An indented example in a file's text cut that text short, and became the file's path.

**Cause.** An inner opening tag counted only at the start of a line, but a closing tag counted anywhere.

**Fix.** Both count only at the start of a line, unless the value then has no end. A call that has a key twice fails the reply.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`, `TestACallThatCannotBeReadFailsTheReply`.
