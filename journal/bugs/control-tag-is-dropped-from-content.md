# A tag that the vocabulary calls a control token is dropped from the content

"Calls go in `<tool_call>` tags" came without the tag. So did a whole call in the reply to a request with no tools.

**Found by** reading the code, and then shown by the test.

**Cause.** Every control token was hidden. But whether such a tag is a control token depends only on how the vocabulary was converted.

**Fix.** A family's tag is shown wherever it is no markup, unless it has the form `<|this|>`.

**Test.** `TestATagIsReadAlikeWhetherOrNotItsVocabularyCallsItAControlToken`
