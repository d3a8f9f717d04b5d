# A web server that answered once in three seconds, and did not say so, failed a chat

**Fixed.**

**Found by** an outside test of web sources.

**How it showed.** The server refused other requests with 429 and no `Retry-After`. The node fetched the same range up to five times, and the chat failed with `no reachable holder`.
So did a chat with a server that sent `Retry-After: 5`, but redirected the model's address to another of its own.

**Cause.** Without `Retry-After`, a refused request was repeated only within 4 s of the last answer. A chunk can take two requests, so the first answer was thrown away when the second came later than that.
And every refusal made the node forget the redirect, which then took half of the allowed requests.

**Fix.** Where a server gives no `Retry-After`, the node's own backoff takes its place in [the rule for one that does](long-retry-after-fails-pull.md). An address that has brought the file's bytes is tried once more after a 429 with a short `Retry-After`.
A server that refuses with 503 [needed a further fix](redirect-halves-a-slow-rate-limit.md).

**Cost.** A server that becomes busy for good, and gives no `Retry-After`, is reported as failing after up to 16 s, where it took 4 s. A redirect's target that answers 429 for good costs one more wait.
Where each signed address served five requests, and then refused with `Retry-After: 15`, a chat took 195 s, where it had taken 90 s (one run).

**Test.** `TestALimitOnTheRateOfRequestsCostsNoChunk`, `TestAServerThatStaysBusyWithoutSayingForHowLongIsSoonReported` and `TestARedirectThatHasWorkedOutlastsOneRefusal`.
