# One request to `/ui/replies` made `serve` exit with a panic

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** An unstreamed chat that failed after 90 s ended the process.

**Cause.** The API aborts a response by a panic, and the page's replies ran it in a goroutine that nothing recovered.

**Fix.** That goroutine recovers, and the page sees a reply that was cut off. A chat no longer waits for a handler that has gone.

**Test.** `TestAnAbortedReplyDoesNotEndTheProcess`
