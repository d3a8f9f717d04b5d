# A tool's result lost its name, and some rare constructs gave another prompt than Python's

**Fixed.**

**Found by** an outside test of clients and templates, with made-up templates.

**How it showed.** A template that reads `message.name` got none for a tool's result. `text.strip is defined`, `{{ kwargs }}`, `'1_000' | int`, `x | e | e`, `unk_token` and several more silently gave other text.

**Cause.** Results are rebuilt in the order of their calls, and only their content was copied. The interpreter took whatever it did not know for undefined.

**Fix.** The name is copied. Methods are attributes, as in Python. What the interpreter cannot tell is an error: whether a view is a range, numbers in rare spellings, escaping the text that was just marked safe, and the special tokens that it is not given.

**Cost.** None of 104 real templates uses `e` or those tokens. Two differences remain. Python hides a variable from a loop that comes before a top-level `set` of it, and does not escape a safe text that was kept for later.

**Test.** `TestAToolsResultKeepsItsName`, `TestRareConstructsRenderAsInPythonOrAreRefused` and `TestATemplateThatNeedsATokenWhichItIsNotGivenIsRefused`.
