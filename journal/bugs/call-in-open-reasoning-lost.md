# A tool call that a model began without closing its reasoning was lost

**Fixed.**

**Found by** an outside test of the chat APIs.

**How it showed.** The client got an empty reply with status 200, and the call's markup as reasoning.

**Cause.** A call's opening tag counted only outside reasoning.

**Fix.** Reasoning is held back from that tag on. If the reasoning is closed later, the text was a draft. If the reply ends with calls, they are calls. Anything else that looks like a call fails the reply.

**Test.** `TestNothingThatAModelWroteIsLostOrChanged`, `TestACallThatCannotBeReadFailsTheReply`.
