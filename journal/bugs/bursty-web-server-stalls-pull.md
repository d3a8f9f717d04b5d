# A web server that limits its rate but allows a small burst stalls a pull

**Open.**

**Found by** an outside test of the fixes.

**How it showed.** Against nginx with `limit_req rate=2r/s burst=2 nodelay` and no `Retry-After`, a pull of 26 MB was still running after 100 s, and had been sent more than the whole file. It does so at 10a2536 too.

**Cause.** By reading, requests are spaced only after every other one has been refused three times in a row, and a burst always allows two answers together.

**What was tried.** Spacing after any lone refusal mended this, but [throttled a server that only fails now and then](flaky-web-server-is-throttled.md), and was narrowed. Going by the share of refusals may suit both, and has not been tried.

**Meanwhile.** Have the server send `Retry-After`, or allow a burst of five or more. Donors' copies also spare it.

**Test.** The script of this name in `test/outside`, which is expected to fail.
