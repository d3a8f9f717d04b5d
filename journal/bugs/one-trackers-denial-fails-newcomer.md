# A tracker that lied about a ban could fail a newcomer at once, although the seed would have served it

**Fixed.**

**Found by** an outside review of the network's fixes.

**How it showed.** The only tracker in reach denied a newcomer, whose chat failed with `the swarm's operator has banned this machine`.

**Cause.** A denial ended the wait for a manifest before the seed had been asked.

**Fix.** The node first waits for the seed, which has the operator's own catalogue.

**Cost.** A newcomer that really is banned, or whose invite is revoked, is told about a second later, or up to five if the seed is down.

**Test.** `TestATrackersDenialDoesNotFailANewcomerWhomTheSeedAdmits`.
