# A web server that refused most requests at random, and did not say for how long, failed a chat

**Fixed.**

**Found by** an outside test of web sources.

**How it showed.** The only source refused 70% of requests with 429 and no `Retry-After`. Four chats of six failed with `no reachable holder`, and the others took 114 and 142 s.

**Cause.** The node's wait doubled with each refusal, up to 8 s, and halved with each answer. So it stayed near 8 s, and a minute brought two or three answers, which are too few for a whole slice.

**Fix.** There are two parts. With both, six chats of six took 49 to 87 s.

- A server that answers after a wait that has also been followed by a refusal is not helped by longer waits. The wait is then at most an eighth of the time since the last such answer, and at least half a second.
- A server that answers some requests is reachable. So it extends a fetch's deadline as a busy seed does, up to five minutes, unless the user has given `--patience`.

**What was tried,** in virtual time. An expert has three ranges. The strict server answers only after 6 s without any request.

| rule for the wait | experts of 4,000 that take over a minute | 30 answers from the strict server |
|---|---|---|
| as it was | 1,373 | 63 requests in 265 s |
| shortened after any answer that follows a refusal | 12 | 726 requests in 1,682 s |
| shortened as above | 43 | 63 requests in 265 s |

The second rule passed the test, and would have been a new bug. The third passes it too, but by luck, since 1% of experts are still late. That is why the deadline is extended as well.
Earlier, an answer was made to end the backoff altogether, and two chats of six still failed.

**Cost.** Such a server gets up to two requests a second from each node. If it then stops answering, it gets about 30 in the first minute, and not 11.

**Test.** `TestAServerThatRefusesMostRequestsAtRandomStillFeedsAChat`, `TestAServerThatCountsRefusedRequestsIsNotAskedMoreOften`, `TestAWebServerThatAnswersNowAndThenIsReachable`.
