# `publish URL` took five minutes to refuse a server that never answered

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** After 308 s it said that the server had stopped in the middle of a download.

**Cause.** The first request was tried nine times, like a read in the middle of hours of hashing.

**Fix.** A first request that meets silence is tried twice, and the error says what happened.

**Test.** `TestASilentServerIsSoonGivenUp`.
