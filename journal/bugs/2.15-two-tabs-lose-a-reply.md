# With one conversation open in two tabs, a saved reply was overwritten with nothing

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** After the second tab's reply ended, the first tab's turn was empty in every tab.

**Cause.** Each tab saved its own whole copy of the conversation.

**Fix.** Turns have ids, and saving merges each with the stored one, keeping the later state.

**Cost.** Turns saved in the browser gain fields. Older ones are still read.

**Test.** `TestTwoTabsKeepEachOthersReplies`
