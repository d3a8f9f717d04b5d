# In an upgraded swarm, a revoked member got back in with no other invite

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The member dropped the ticket from the revoked invite, which gave the public one.

**Cause.** A swarm that 9144a3cb made admits a peer with no ticket, until its public invite is revoked.

**Fix.** In such a swarm `invite --revoke NAME` refuses, and names the two commands that close it. Closing it unasked was rejected, since that shuts out every donor with the public invite.

**Cost.** A script that revokes in such a swarm must close it first, or give `--leave-open`.

**Test.** `TestARevocationThatWouldShutNobodyOutIsRefused`, and the script `revoked-member-returns-to-an-upgraded-swarm`.
