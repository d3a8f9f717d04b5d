# If the engine was slow to stop, a shutdown still passed half a reply for a whole one

**Fixed.**

**Found by** an outside test of the fixes to the clients.

**How it showed.** Behind nginx the body ended in order, with no error.

**Cause.** After its two seconds of grace, the server closed the remaining connections in the ordinary way.

**Fix.** Those connections are reset.

**Test.** `TestAStreamWhoseEngineIsSlowToStopIsReset`
