# After a web server had answered 503 for 45 s, a chat failed although the server was back

**Fixed.**

**Found by** an outside test of the commands and the chat programs.

**How it showed.** The chat failed at 62 s, and after a longer outage a new chat failed without sending a request.

**Cause.** The wait that the node chose for itself doubled up to ten minutes.

**Fix.** It doubles up to 8 s. A `Retry-After` is obeyed as before.

**Cost.** A busy server that gives no `Retry-After` is asked more often.

**Test.** `TestAServerThatWasBusyForLongIsSoonAskedAgain`.
