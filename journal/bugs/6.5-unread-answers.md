# A member who read no answers held 45 MB of a tracker's memory with each connection

**Fixed.**

**Found by** an outside test of the project's security.

**How it showed.** Twenty peers that had been sent calls, and read nothing, sent full lookups. The tracker grew by up to 926 MB.

**Cause.** The only back-pressure was a blocking write, and that was skipped if another goroutine was writing. The queue of answers was limited by their number.

**Fix.** The queue counts the memory of its answers. While that is over 64 KiB, the peer's next request is not read.

**Test.** `TestRequestsAreNotReadWhileAnswersPileUp`.
