# A web server that allows five requests a second and no burst failed a chat

**Fixed.**

**Found by** an outside test of web servers.

**How it showed.** With a patience of 8 s the chat got `no reachable holder`, although the server answered twice a second. With the default patience, a pull of 60 MB was still running after 150 s.

**Cause.** After each wait two requests left together. The server took the first, and refused the one that the chat needed.

**Fix.** A server that refuses every other request makes the node space its requests out. The gap shrinks again with each answer.

**Test.** `TestRequestsAreSpacedForAServerThatAllowsNoBurst`. The chat that first showed it now succeeds against nginx.
