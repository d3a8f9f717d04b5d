# A web server that limited its rate but allowed a small burst stalled a pull

**Fixed.**

**Found by** an outside test of the fixes.

**How it showed.** Against nginx with `limit_req rate=2r/s burst=2 nodelay` and no `Retry-After`, a pull of 26 MB was still running after 100 s, and had been sent more than the whole file. It did so at 10a2536 too. At five requests a second and no burst, some pulls were as slow, and a chat with a patience of 8 s still failed.

**Cause.** An expert lies in three places of the file, so a chunk can take several requests. When one was refused, its chunks failed, and their parts that had arrived were thrown away. They were then asked for again in smaller pieces, which took still more requests.

**Fix.** A request that a busy server refuses is repeated as it is after the wait, as long as that leaves the server's last answer under 4 s old. Requests are spaced by [one rule](flaky-web-server-is-throttled.md). Against nginx, such pulls now take 9 to 14 s, and each byte is sent once.

**Cost.** A server that becomes busy for good is reported as failing up to 4 s later.

**Test.** `TestALimitOnTheRateOfRequestsCostsNoChunk`.
