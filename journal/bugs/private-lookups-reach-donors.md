# A private chatter told donors which slices it sought, although a tracker answered

**Fixed.**

**Found by** an outside review of the network's fixes.

**How it showed.** With the seed down and a slice hard to get, a stranger who posed as a donor was sent a private chatter's lookups.

**Cause.** A chatter that the trackers do not help does all that it would do with no tracker, and that includes asking donors that stand in.

**Fix.** While a tracker answers, a private chatter asks only the seeds. It still tries the peers that it remembers, which learn of a slice only if they say that they have it.

**Cost.** If the tracker is cut off from the holders and the seed is down, a private chat can fail where another would find a holder.

**Test.** `TestAPrivateChatterAsksNoDonorWhileATrackerAnswers`.
