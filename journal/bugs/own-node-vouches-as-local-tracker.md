# An operator could open a volunteer's own network by naming the volunteer as a tracker on loopback

**Fixed.**

**Found by** an outside test of the fixes to the clients.

**How it showed.** The volunteer dialled itself, and then followed redirects to its own machine.

**Cause.** The first fix for dummy trackers counted any handshake with any tracker of the catalogue.

**Fix.** Only a tracker of the invite counts, once it has sent a tracker's state.

**Test.** `TestADummyTrackerOnLoopbackOpensNoLocalServer`
