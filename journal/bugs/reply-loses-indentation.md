# A reply lost the indentation of its first line

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A reply that began with indented code came back with that line unindented, and the others intact.

**Cause.** The parser removed all white space at the start of the content.

**Fix.** It removes only blank lines, or the one space with which many vocabularies begin a word. Reasoning, and JSON under a schema, are trimmed as before.

**Test.** `TestAReplyKeepsTheIndentationOfItsFirstLine`
