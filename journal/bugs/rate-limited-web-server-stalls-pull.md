# A web server that allows five requests a second and no burst failed a chat

**Fixed.**

**Found by** an outside test of web servers.

**How it showed.** With a patience of 8 s the chat got `no reachable holder`, although the server answered twice a second. With the default patience, a pull of 60 MB was still running after 150 s.

**Cause.** After each wait two requests left together. The server took the first, and refused the one that the chat needed.

**Fix.** A server that refuses every other request makes the node space its requests out. The gap ends after 64 answers in a row, and is found again at the cost of three refusals. [A refused request is repeated](bursty-web-server-stalls-pull.md), so its chunks do not fail.

**Test.** `TestRequestsAreSpacedForAServerThatAllowsNoBurst`, in which at most 5 of 50 requests may be refused. The chat that first showed it now succeeds against nginx.
