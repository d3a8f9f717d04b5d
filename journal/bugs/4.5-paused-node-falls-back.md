# On a paused node, a request that the newest version refused was answered by a replaced one

**Fixed.**

**Found by** an outside test of the engine, and by an outside test of the clients.

**How it showed.** A prompt that was too long for the new version got status 200 from the old.

**Cause.** Every error counted as a missing slice while the node was paused, or the version was not listed.

**Fix.** Every failure to get a slice wraps `exchange.ErrNoHolder`, and only that lets another version answer.

**Test.** `TestOnlyMissingWeightsSendAChatToAnOlderVersion`
