# A web server that limits connections starved a node

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits.

**How it showed.** With one connection allowed, chats failed with `the web server is busy`.

**Cause.** The node always sent 16 requests, and took the refusal of the surplus for an order to send none.

**Fix.** A refusal while other requests are under way lowers the number at a time, which then rises slowly. Only a lone refusal, or a `Retry-After`, stops all requests.

**Test.** `TestAServerThatLimitsConnectionsGetsFewer`
