# A pull gave up on a web server that kept asking for a short wait

**Fixed.**

**Found by** an outside test of web servers.

**How it showed.** A model's only source answered `Retry-After: 5` for 100 s, and `pull --all` failed after 62 s with `no reachable holder`. With `Retry-After: 9` it waited, and finished.

**Cause.** A pull's deadline was extended only while more than 8 s of a wait were left. That was how a stated wait was told from the node's own backoff.

**Fix.** A short wait that the server has stated counts too, until just after it has ended. The same pull now finishes after 101 s, and its status line says what it waits for. A chat's deadline is as it was.

**Cost.** A pull takes up to eleven minutes to fail at a server that asks for five seconds for ever, unless it is given `--patience`.

**Test.** Three new cases in `TestAWebServerThatAnswersNowAndThenIsReachable`.
