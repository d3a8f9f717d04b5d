# An unreadable call, and an unknown family's reasoning, reached the client as content

**Fixed.**

**Found by** reading the code, and shown by an outside test of the chat APIs.

**How it showed.** A call with a trailing comma came back as text with its tags. So did reasoning whose opening tag was at the end of the prompt.

**Cause.** The parser fell back to content, and looked only for known tags at the prompt's end.

**Fix.** An unreadable call fails the reply, and a prompt that opens reasoning with an unknown tag is refused.

**Test.** `TestACallThatCannotBeReadFailsTheReply`, `TestReasoningThatAPromptOpensInUnknownMarkupIsRefused`.
