# A peer on TCP hung up on its tracker in the middle of a long upload

**Fixed.**

**Found by** an outside test of the network's fixes.

**How it showed.** On a slow uplink a long frame never arrived. The peer dropped its session each time, and began again.

**Cause.** The peer's ping waited behind its own frame, so the tracker had nothing to answer. The peer took the silence for a dead tracker.

**Fix.** While a long frame is arriving, the tracker sends the peer its state every 2.5 s. An older tracker does not, so upgrade trackers first.

**Test.** `TestAPeerThatIsSendingALongFrameHearsFromTheTracker`.
