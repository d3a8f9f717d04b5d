# When `serve` stopped, half a streamed reply passed for a whole one behind nginx

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** The body ended in order after an ordinary piece, and six of eleven client packages saw no error.

**Cause.** The server closed its connections before any handler could send an error, and to a proxy that speaks HTTP/1.0 a close is a proper end.

**Fix.** The server cancels its requests, and waits for their errors to be sent. Its connections are reset unless it closes them itself after writing everything, which covers a killed process too.

**Cost.** Stopping can take two seconds longer.

**Test.** `TestAStreamThatAShutdownCutsEndsWithAnError` and `TestAKilledServerDoesNotEndAStreamInOrder`
