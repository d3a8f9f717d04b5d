# A web server that answered once in five seconds, and said so, failed a pull

**Fixed.**

**Found by** an outside test of [the fix for a server that allows a burst](bursty-web-server-stalls-pull.md). The bug was older than that fix.

**How it showed.** The server refused other requests with `Retry-After: 5`. A pull failed with `no reachable holder`, mostly with no slice, and over half of the allowed requests were pings.

**Cause.** A refused request was repeated only within 4 s of the last answer. After a longer wait, the parts of its chunks were thrown away and the session was dropped. New sessions and the scheduler's checks then spent the allowed requests on pings.

**Fix.** A request is also repeated while the server answers as often as its `Retry-After` says, if that is at most 15 s. Such a server is not pinged, since its answers show that it is up. The pull now takes 70 to 90 s.

**Cost.** A server that becomes busy for good with such a `Retry-After` is reported as failing up to two waits later. A whole slice must still come within `--patience`, and takes three requests or more.

**Test.** `TestALimitOnTheRateOfRequestsCostsNoChunk` and `TestAServerNeedsNoPingOnlyWhileItAnswersAsOftenAsItSays`.
