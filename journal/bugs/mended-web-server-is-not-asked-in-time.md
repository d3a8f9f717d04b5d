# A chat failed although its web server had been fixed before it began

**Fixed.**

**Found by** an outside test of the links.

**How it showed.** After 80 s of wrong bytes, a new chat failed with `no reachable holder`, and never asked the server.

**Cause.** The backoff from a server, and from each wrong slice, doubled up to 512 s whoever was waiting.

**Fix.** While a user waits, both end once a third of the patience has passed since the last wrong bytes.

**Cost.** A server that stays wrong sends a slice about three times for each chat that fails.

**Test.** `TestAServerThatSentWrongBytesIsAskedAgainWithinAUsersPatience`.
