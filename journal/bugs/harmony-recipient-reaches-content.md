# The recipient in a gpt-oss header reached the content

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** `to=user` came as text, and a call of the model's built-in browser gave an empty answer.

**Cause.** The parser did not know a recipient, and passed on whatever it did not know.

**Fix.** The user and the assistant as recipients are markup, and a call of a built-in tool fails the reply. A call of a function in a request with no tools stays in the content, with its name, as for every family.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`, `TestACallOfABuiltInToolFailsTheReply`.
