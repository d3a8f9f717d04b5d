# A conversation on a replaced version gave up on a slow donor when it moved on to the next layer

**Fixed.**

**Found by** an outside test of [an earlier fix](replaced-version-fails-on-a-slow-link.md).

**How it showed.** From a donor with 100 kbit/s, a turn got its first layer, and failed 14 s later with `the operator has replaced or withdrawn its model`.

**Cause.** Each layer's fetch waits only a quarter of its patience for a chunk of its own to begin, and a slow donor took longer.

**Fix.** That short wait applies only once no chunk of a replaced version has come for as long as the patience.

**Cost.** A turn that has got a part of a replaced version, and cannot get the rest, fails after up to a minute, not 15 s.

**Test.** `TestAReplacedVersionIsNotGivenUpWhileDonorsHaveLatelyDeliveredIt`.
