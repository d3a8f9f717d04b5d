# Behind nginx, a restart of Kestrel made the page erase the saved words of an unfinished reply

**Fixed.**

**Found by** an outside test of [the fix for a reply that fails unseen](page-drops-a-failed-reply.md).

**How it showed.** The words were replaced by the proxy's page for a 502.

**Cause.** That fix took any error for the reply's own, and saved it with the text that had come, which was none.

**Fix.** Only Kestrel's own error is saved, and never with less text than the turn had.

**Test.** `TestAProxysErrorLeavesTheSavedWordsOfAReply`
