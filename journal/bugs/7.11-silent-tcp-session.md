# A silent session with a tracker over TCP was never dialled again

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** A node whose UDP was blocked was deaf for three minutes after its firewall restarted, and its chats failed.

**Cause.** A session over TCP only looked for UDP. Nothing ended a dead connection but its lease.

**Fix.** After 15 s of silence the node dials again, at least every 4 s. It moves to the new connection if the old one stays silent for 2 s more.

**Test.** `TestASilentSessionOverTCPIsDialledAgain`.
