# Some requests that real clients send were refused

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** These got a 400: Anthropic's `allowed_callers`; `index` or `parsed_output` in a text block; `text.verbosity` and `reasoning.context`; a null schema; `provider_specific_fields`; results that follow a later message of calls; and the patterns `[^]` and zod's `emoji()`. A call with an `id` inside `<tool_call>` failed its reply.

**Cause.** Unknown fields had come to be refused at every depth, and these were unknown. Go's regular expressions lack the properties of emoji.

**Fix.** Each is honoured, or is ignored where it cannot change a reply. A verbosity becomes a sentence in the system message. A result is moved up to the message that made its call.

**Test.** `TestWhatRealClientsSendIsAccepted`, `TestAResultMayFollowLaterCalls`, `TestACallMayHaveAnID` and `TestAPatternMeansWhatItsWriterMeans`
