# A web server that refuses most requests at random, and does not say for how long, fails a chat

**Open.**

**Found by** an outside test of web sources.

**How it showed.** The only source refused 70% of requests with 429 and no `Retry-After`. Four chats of four failed with `no reachable holder`.

**Cause.** The node's wait doubles with each refusal, up to 8 s, and halves with each answer. So it stays near 8 s, and a minute brings two or three answers, which are too few for a whole slice.

**What was tried.** An answer ended the backoff altogether. Two chats of six still failed, and a server that is overloaded would get more requests, so that was not kept. Only giving up the backoff would be sure to work.

**Meanwhile,** raise `--patience`, or have the server send a short `Retry-After`.

**Test.** `TestAServerThatRefusesMostRequestsAtRandomStillFeedsAChat` is expected to fail.
