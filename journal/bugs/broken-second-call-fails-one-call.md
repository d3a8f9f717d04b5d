# With `parallel_tool_calls: false`, a broken second call failed the sound first one

**Fixed.**

**Found by** an outside test of [the fix that ends a reply at its second call](one-call-keeps-later-text.md).

**How it showed.** The answer was a 503.

**Cause.** Only a second call that could be read ended the reply.

**Fix.** One that cannot be read ends it too.

**Test.** `TestAReplyOfOneCallFailsOnlyIfThatCallIsBroken`
