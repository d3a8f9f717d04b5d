# A model that was imported from a file with another header stopped working offline once the cache filled

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** After a pull of another model, the chat failed with the file in place.

**Cause.** The published header had been fetched into the ordinary cache, and was evicted first.

**Fix.** It is kept with the lists of imported slices, outside the cap, until `rm`.

**Test.** `TestAnImportOutlivesEviction`.
