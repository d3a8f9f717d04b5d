# A suspended `kestrel run` blocked every other chat with its model

**Fixed.**

**Found by** an outside test of the engine, and by an outside test of the clients.

**How it showed.** Other clients of `serve` got only keep-alives, with the engine idle.

**Cause.** The engine passed each piece straight to the client's socket, while it held the model.

**Fix.** `chatter.Queued` stands between the engine and each of our servers and the terminal. A client that falls 64 MiB behind gets an error.

**Test.** `TestACallerThatStopsReadingDoesNotHoldTheModel`
