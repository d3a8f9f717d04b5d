# A web server that failed one request in ten made the node throttle itself

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** A chat took 93 s in place of 1 s.

**Cause.** The fix for servers that allow no burst doubled the gap between requests at every lone refusal.

**Fix.** The gap grows only when every other request is refused, three times in a row.

**Cost.** A server that does allow no burst refuses three requests, and not one, before the gap grows. In `TestRequestsAreSpacedForAServerThatAllowsNoBurst`, 11 of 50 requests are now refused, where at most 5 were, and 43 are with no gap at all.

**Test.** `TestRequestsAreNotSpacedForAServerThatFailsNowAndThen`.
