# A Retry in a second tab threw away the reply that the first was still getting

**Fixed.**

**Found by** an outside test of the fixes to the clients.

**How it showed.** The reply vanished when it ended, and both tabs had an empty turn.

**Cause.** The fix for two tabs lets a later attempt win, and the second tab offered Retry for a turn that was under way.

**Fix.** A turn has no Retry while its reply is being collected. A tab saves its turn before it asks for the reply, so one that the node does not know is looked for again for 3 s, and for as long as an earlier one is under way.

**Test.** `TestTwoTabsKeepEachOthersReplies` and `TestAReplyThatIsAboutToBeAskedForHasNoRetryInAnotherTab`
