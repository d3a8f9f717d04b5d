# `donate` beside a busy `serve` never returned

**Fixed.** It was caused by [letting replies end first](starting-to-donate-ends-a-reply.md).

**Found by** an outside test of what worked in 82c33128.

**How it showed.** A client sent requests of a second each, 20 ms apart. `kestrel donate` was still waiting after 60 s, and had printed nothing.

**Cause.** It waited for a gap of 200 ms with no chat, and admitted new chats meanwhile.

**Fix.** It waits for the chats in progress. Then it holds new ones back, waits for those that began meanwhile, and restarts the nodes. The command says that it is waiting, and fails after ten minutes.

**Tried.** The limit and the message alone. A busy machine could then never start donating. Holding chats from the first moment would let one long reply stop everybody.

**Cost.** A chat that is being held at the restart fails, like one that arrives during it.

**Test.** `TestDonateEndsBesideChatsThatAlwaysOverlap`, `TestChatsThatAlwaysOverlapCanBeHeld`, `TestTheWaitForChatsThatNeverEndHasALimit`, `TestChatsGoOnOnlyIfTheRestartFails`.
