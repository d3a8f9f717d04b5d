# On a machine whose clock was behind, a two-second `Retry-After` shut the web server out for an hour

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** The clock was an hour behind, and a server gave `Retry-After` as a date. The chat failed, and the wait was saved for later commands.

**Cause.** The server's date was measured against this machine's clock.

**Fix.** It is measured against the answer's `Date`, if there is one.

**Cost.** None.

**Test.** `TestADateInRetryAfterIsByTheServersClock`.
