# With `parallel_tool_calls: false`, an unchanged conversation moved to other weights

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The model wrote two calls and no text, and after a replacement the new version answered the result.

**Cause.** The reply's fingerprint covered both calls, and the API then dropped the second.

**Fix.** The engine itself [ends the reply before a second call](one-call-keeps-later-text.md), so the fingerprint covers what the client gets.

**Test.** `TestAReplyOfOneCallEndsWhereTheSecondBegins`
