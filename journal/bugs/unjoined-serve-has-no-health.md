# A `serve` that had not joined answered 404 for `/healthz` and `/metrics`

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** As in a new container with a check of its readiness.

**Cause.** The page that waits for an invite mounted only the chat APIs.

**Fix.** It answers 503 with the problem, and gives the metrics of the process.

**Cost.** None.

**Test.** `TestAServeThatHasNotJoinedReportsItsHealth`.
