# Going on at once from a stopped response sometimes got 404

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A program closed a stream, and named it in `previous_response_id` straight away. Up to 4 turns in 100 failed.

**Cause.** A stopped response was stored only when its chat had wound down.

**Fix.** A streamed response is stored before each of its events, so whatever a client has seen can be referred to. To wait for its end instead would have held the next turn for as long as the engine takes to stop.

**Cost.** A response that is still running counts among the last 64, and can be continued from what it has so far.

**Test.** `TestAResponseThatHasNotEndedNamesItsVersionAndCanBeContinued`, and the script `stopped-response-is-not-found`.
