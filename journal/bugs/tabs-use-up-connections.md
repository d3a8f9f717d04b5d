# With three tabs waiting for replies, the page did not load in a fourth

**Fixed.**

**Found by** an outside test of the fixes to the clients.

**How it showed.** The browser had used all six of its connections to the node.

**Cause.** The fix for closed tabs had each tab hold a stream for every unfinished reply.

**Fix.** A tab asks once a second whether such a reply has ended, and holds no connection meanwhile.

**Test.** `TestTabsThatWaitForRepliesLeaveConnectionsForOthers`
