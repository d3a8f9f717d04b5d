# A private chatter showed its slices to a stand-in on its LAN, and to the sources of a fill

**Fixed.**

**Found by** a review of the other fixes to privacy.

**How it showed.** While no tracker answered, a donor behind the chatter's own router could be its stand-in, and was then asked about every slice of a chat. And a chatter that fetched the rest of a model asked for exactly the experts that its chats had not used.

**Cause.** The rule on volunteers who share the LAN covered sources, but not stand-ins. The rule against prefetching covered a tracker's hints, but not a fill.

**Fix.** An unnamed stand-in on the LAN is asked only about a slice that the others have failed to find for 12 s, or if there is no other. A private chatter makes no fill.

**Cost.** A private chat that needs most of a model waits for each expert as it meets it. `pull --all` avoids that, but shows its sources what was missing, so it is best run before the first chat.
A node that has never learnt its public address cannot tell who shares its router.

**Test.** `TestAPrivateChatterAsksAStandInOnItsLANLast`, `TestTheRestOfAModelIsFetchedOnlyIfChatsNeedMostOfIt`.
