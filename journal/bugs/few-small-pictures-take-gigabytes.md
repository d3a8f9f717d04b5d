# A dozen requests of 8 kB, each with one picture, made `serve` run out of memory

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** Each blank picture of 48 million pixels took 400 MB.

**Cause.** Each request decoded its new pictures by itself, before any limit on chats applied.

**Fix.** The process decodes one at a time, and a request whose client has left stops waiting.

**Cost.** A request's pictures wait for another's.

**Test.** `TestAPictureWaitsForAnothersDecodingUntilItsClientLeaves`.
