# A sharer's own chats counted twice against `monthly-cap`

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** With a cap of 12 MB, pulling an 8 MB model from the seed on the same machine counted 17 MB, and paused the swarm until the next month.

**Cause.** Every connection was counted, and since the seed obeys the cap, both ends counted it.

**Fix.** Neither end counts a connection between a seed and the chatter or donor of the same data folder.

**Test.** `TestAHostsOwnChatsDoNotCountAsTraffic`.
