# After a private restart, an old conversation went to a new version that had begun a reply alike and been stopped

**Fixed.**

**Found by** a reading of the code.

**How it showed.** The new version had had the same messages, and its stopped reply shared only its first 16 bytes with the old one's. The turn should have been refused.

**Cause.** A stopped reply was known only by the fingerprints of its openings, whose lengths are powers of two.

**Fix.** The texts of the last 256 unfinished replies are kept in memory. An opening dispels the doubt only if all that the client has kept is the start of one of them.

**Cost.** On a private machine that has restarted since a replacement, a turn is also refused if the client has added to a stopped reply.

**Test.** `TestOnlyTheVeryTextOfAStoppedReplyDispelsAPrivateMachinesDoubt`, `TestAnOpeningThatTwoVersionsMayShareLeavesTheDoubt`
