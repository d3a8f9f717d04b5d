# A peer that was cut off in mid-manifest kept a tracker from asking others in its network

**Fixed.**

**Found by** an outside test of the network's fixes.

**How it showed.** A tracker with an empty disk took 189 s to get a manifest that three donors in the seed's network had.

**Cause.** Nobody else in a network was asked while a manifest was on its way from there, however long ago its last bytes had come.

**Fix.** A manifest that has stalled for 15 s no longer counts as on its way. The tracker now has it in 13 s. A sender that has its network's turn for long frames loses its session after the same 15 s without a byte, which frees the turn.

**Test.** `TestAManifestThatHasStalledDoesNotKeepOthersFromBeingAsked`, `TestALongFrameThatStallsGivesUpItsTurn`.
