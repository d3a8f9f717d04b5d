# When the tracker's name resolved slowly or not at all, donors behind NAT failed every audit

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** Two minutes without DNS left no copy counted, and a chat failed. With lookups of 5 s, a new donor was never counted.

**Cause.** Every dial looked the name up anew, within its own 4 s. Even the answer to a tracker's call, which came over a live session, dialled the tracker by name.

**Fix.** Calls and circuits go first to the address of the session. Names are looked up in the background, with 20 s of their own, and the last good addresses are used when no answer comes in 250 ms.

**Cost.** With no name server at all, a first dial can take 20 s to fail.

**Test.** `TestANameOutlastsASlowOrDeadNameServer` and `TestATrackersCallIsAnsweredAtItsSessionsAddress`.
