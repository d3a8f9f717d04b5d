# A web server that redirects to itself, and limits its rate with 503, is used at half of that rate

**Open.**

**Found by** an outside test of web sources.

**How it showed.** The server allowed one request in five seconds, and refused the others with 503 and `Retry-After: 5`. No slice came whole within a chat's patience, so the chat failed with `no reachable holder`.

**Cause.** A 503 makes the node forget the redirect, since the address that it led to may be out of service. Following the redirect again uses one of the allowed requests.

**What was tried.** The node kept the address through one 503, as [it does through a 429](slow-rate-limit-wastes-every-answer.md). An address that then stayed busy was taken for [a page about maintenance](short-maintenance-waits-are-doubled.md), and its replacement was reached after 71 s instead of 20 s at most. So that was undone.

**Meanwhile,** publish the address that the redirect leads to, or have the server refuse with 429. A volunteer can raise `--patience`.

**Test.** `TestARedirectThatHasWorkedOutlastsOneRefusal` shows it.
