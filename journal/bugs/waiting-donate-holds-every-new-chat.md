# While `donate` waited beside `serve`, one long reply held up every new chat

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** A question of one token had no answer after 30 s.

**Cause.** The gate admitted chats until the first ones had ended, and then shut and waited for those that it had admitted, however long they were.

**Fix.** It shuts only at a moment when no chat is in progress. To let such a moment come among chats that always overlap, each new one first waits up to 2 s. The page's port also stays open while the nodes restart, so no other program can take it, and a client that comes then waits for the new nodes.

**What was tried.** Without the short wait, two clients that each ask again at once never leave a gap, which `TestChatsThatAlwaysOverlapCanBeHeld` shows.

**Cost.** While `donate` waits, each chat begins 2 s later. Under chats that overlap by more than that, `donate` fails after ten minutes, and says why.

**Test.** `TestAWaitingHoldKeepsNoChatBehindALongOne`, `TestAClientThatComesBetweenTwoServersGetsTheSecond`.
