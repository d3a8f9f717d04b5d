# A page that was opened again never picked up the reply that had gone on without it

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The turn stayed empty and stopped, while `serve` held the whole reply.

**Cause.** The page resumed only the conversation that its own tab had been reading.

**Fix.** When it starts, and when a conversation is opened, the page collects every unfinished reply in the background.

**Test.** `TestAReplyIsTakenUpByThePageThatIsOpenedNext`
