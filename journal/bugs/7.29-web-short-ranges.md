# A web server that answers a range with a shorter one could not feed a chat

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits.

**How it showed.** The chat failed, saying that the server does not support ranges.

**Cause.** An answer was thrown away unless it ended where the request did.

**Fix.** The start of a range is taken, and the rest is asked for.

**Test.** `TestAShortRangeIsContinued`
