# A `Retry-After` was cut to ten minutes, and forgotten by the next command

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits.

**How it showed.** After a request to wait an hour, each new command asked at once.

**Cause.** The wait shared the bound of the exponential backoff, and was kept in memory.

**Fix.** It is obeyed for up to a day, and saved in `web-waits.json`.

**Cost.** A model whose only source says so is out of reach for that long.

**Test.** `TestRetryAfterOutlivesTheProcess`
