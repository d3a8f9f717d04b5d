# With `parallel_tool_calls: false`, the model's second call was dropped, and the text after it was kept

**Fixed.**

**Found by** an outside test of the fixes to tool calls.

**How it showed.** The client got one call, and a text that could speak of both.

**Cause.** The API took later calls out of a reply that was otherwise whole.

**Fix.** The reply ends where its second call begins, as it would at a stop string. The client has a true beginning of what the model wrote, and the model can make the other call in its next reply.

**Test.** `TestAReplyOfOneCallEndsWhereTheSecondBegins`
