# After a wait of ten seconds, Anthropic's packages threw on a streamed reply that had a schema

**Fixed.**

**Found by** an outside test with Anthropic's Python package.

**How it showed.** "Invalid JSON: EOF while parsing a value".

**Cause.** A sign of life opened a block of text, which reasoning then closed empty. The packages parse every block of text by the schema.

**Fix.** It opens a block of reasoning if the catalogue says that the model reasons, or the request has both a schema and tools.

**What was tried.** Opening reasoning for every schema would break the programs that read `content[0].text` from a model that never reasons. We did that at first for every request with tools, and an outside test found just that.

**Cost.** After such a wait, a reply may begin with an empty block of reasoning.

**Test.** `TestAWaitLeavesNoEmptyBlockOfText`.
