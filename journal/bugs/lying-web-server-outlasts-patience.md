# A web server that had sent a wrong slice kept the extra patience that it had been given

**Fixed.**

**Found by** an outside test of the fixes to the clients.

**How it showed.** Under a cap, a chat with a patience of 6 s waited 38 s for a server that sent only zeros.

**Cause.** The fix for slow web servers never took its extension back.

**Fix.** A wrong slice ends the extension, and the server gets no other until it has sent right ones.

**Cost.** That chat now fails after 15 s, where it failed after 6 s before slow servers were given time.

**Test.** `TestAWebServerThatHasLiedLosesItsExtension`
