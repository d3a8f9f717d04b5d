# Stopping a Retry lost the words that had been read

**Fixed.**

**Found by** an outside test of the first fix.

**How it showed.** They vanished at Stop, and the next Retry deleted them.

**Cause.** The earlier reply stood for the turn until the new one was whole, although it now has a branch of its own.

**Fix.** A stopped attempt that has words stands.

**Test.** `TestAStoppedRetryKeepsItsWordsBesideTheEarlierReply`.
