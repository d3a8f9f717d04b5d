# After a wait for weights, a `/v1/responses` stream that broke off never named its version

**Fixed.**

**Found by** an outside check of clients' records under faults.

**How it showed.** The client had words, but no version in any header or event.

**Cause.** Only events with a whole response had the version, and the first of those had gone out before it was known.

**Fix.** Every event about an item has it.

**Cost.** About 60 bytes an event.

**Test.** `TestAResponseThatHasNotEndedNamesItsVersionAndCanBeContinued`, and the script `stopped-response-names-no-version`.
