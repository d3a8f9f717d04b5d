# A first chat that was stopped for a minute failed the moment that it woke

**Fixed.**

**Found by** an outside record of clients' requests under faults.

**How it showed.** A chat that waited for a manifest was stopped for 65 s. It failed as it woke, with the whole swarm in reach.

**Cause.** The wait was measured by the clock.

**Fix.** It is counted in timer ticks, as the wait for a slice is. A stopped process sees one tick for all that time.

**Test.** `TestTimeSpentStoppedDoesNotCountAgainstTheWaitForAManifest`.
