# Under `"tool_choice": "none"`, a reply that showed the form of a call failed

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The client got a 503, although the model had only explained what a call looks like.

**Cause.** Whatever looked like a call counted as an attempt to make one.

**Fix.** Such a reply fails only if it begins with a call, or ends with a call of one of the request's tools. Any other call is content, as it is in a request that has no tools.

**Test.** `TestAReplyThatMayCallNothingCanShowACall`
