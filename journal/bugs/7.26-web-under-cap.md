# With only a web server, a cap of 2 Mbit/s failed every chat

**Fixed.**

**Found by** an outside test of a volunteer's disk and limits.

**How it showed.** The chat failed after 62 s and 15 MB of a 20 MB slice.

**Cause.** A server's bytes cannot be verified until the slice is whole, and counted for nothing until then.

**Fix.** While they keep coming, the deadline is extended once by the slice's time at 1 Mbit/s, or at half the cap if that is less. The test of unverified chunks had used the cap to slow an honest server, which is this very bug, so it now has a server that really drips wrong bytes at that rate.

**Cost.** A lying server can keep a chat waiting for that much longer, until its first slice proves wrong. For slices of 20 MB that is 160 s, or 640 s under a cap of 500 kbit/s.

**Test.** `TestAWebServerFeedsAChatUnderALowCap` and `TestAWebSliceExtendsPatienceOnce`
