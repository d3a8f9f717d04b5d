# One 502 ended a `publish` that had already read the whole model

**Fixed.**

**Found by** an outside test of `publish` against mock hubs.

**How it showed.** The server failed the one request that opened the file for its second reading, and `publish` gave up.

**Cause.** Opening retried only a busy or silent server, while reading retried whatever was not permanent. Questions to the hub were not retried either.

**Fix.** All three use one test of what is permanent. A file that has worked gets the nine tries of a read. One that has not gets two, since its address may be wrong.

**Cost.** A wrong host is reported half a second later.

**Test.** `TestOneFailureOfTheServerEndsNoPublishing`.
