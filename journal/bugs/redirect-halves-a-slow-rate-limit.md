# A web server that redirected to itself, and limited its rate with 503, was used at half of that rate

**Fixed.**

**Found by** an outside test of web sources.

**How it showed.** The server allowed one request in five seconds, and refused the others with 503 and `Retry-After: 5`. No slice came whole within a chat's patience, so the chat failed with `no reachable holder`.

**Cause.** A 503 made the node forget the redirect, since the address that it led to may be out of service. Following the redirect again used one of the allowed requests.

**Fix.** An address that has brought the file's bytes is kept through one 503 with a wait of up to 8 s, as [it is through a 429](slow-rate-limit-wastes-every-answer.md).
If it stays busy, it is not taken for [a page about maintenance](short-maintenance-waits-are-doubled.md). That mistake had undone a first try at this fix.

**Cost.** An address that has gone out of service costs one more wait, of up to 8 s. After a 503 with a longer wait the redirect is still followed again, since one more such wait could fail a chat that would outlast the maintenance.

**Test.** `TestARedirectThatHasWorkedOutlastsOneRefusal`.
