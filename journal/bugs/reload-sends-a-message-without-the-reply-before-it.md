# The chat page could send a waiting message without the turn before it

**Fixed.**

**Found by** a failure of `TestAMessageWaitsForTheReplyBeforeIt` on a busy machine.

**How it showed.** A message waited for a reply that another tab was getting, and the page was reloaded. The model got that message alone, while the page showed it as part of the conversation.

**Cause.** A reload breaks the page's connections before it ends the page. The wait took a broken connection for the end of the earlier reply.

**Fix.** The message is then not sent. It goes on waiting after a reload, and otherwise shows the error, with Retry.

**Cost.** None.

**Test.** `TestAMessageIsNotSentWithoutAReplyWhoseConnectionBroke`.
