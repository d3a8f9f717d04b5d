# A call that is drafted in reasoning which was never opened is made

The reply "I could do this: CALL `</think>` I will not." had its call made, and its reasoning passed for content.

**Found by** reading the code, and then shown by the test.

**Cause.** A `</think>` before any content is harmless, and is skipped. The parser looked only for content since the last call.

**Fix.** The tag is skipped only if the whole reply has had no content and no call. Otherwise the reply fails.

**Test.** `TestACallInReasoningThatWasNeverOpenedFailsTheReply`
