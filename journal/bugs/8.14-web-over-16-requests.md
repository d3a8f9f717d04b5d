# A machine that donated and pulled made more than 16 requests at a time to a web server

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits.

**How it showed.** The server saw up to 22.

**Cause.** The donor and the chatter each counted their own, and pings were not counted.

**Fix.** They share one client, which counts every request to a server.

**Test.** `TestAllRequestsToAServerShareOneLimit`
