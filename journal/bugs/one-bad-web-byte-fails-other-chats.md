# One wrong slice on a web server failed chats that did not need it

**Fixed.**

**Found by** an outside test of the clients.

**How it showed.** After some tries of a chat that needed the rotten slice, another chat failed for want of a sound one.

**Cause.** Each time the slice came wrong, the wait before any request to the server doubled.

**Fix.** Only a slice's first mismatch counts against the server. Later ones double a wait for that slice alone.

**Test.** `TestOneWrongSliceDoesNotShutOutAWebServer`
