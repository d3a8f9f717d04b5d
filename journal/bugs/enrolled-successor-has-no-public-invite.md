# A successor who was an enrolled donor could not offer the public invite

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** The public page answered 404.

**Cause.** The takeover kept the public ticket only if the successor had joined with it.

**Fix.** It makes another. The former one goes on working, and is revoked with it. An outside test of that fix found two joins that went wrong: one reopened a swarm that the operator had closed, and `--keep swarm` dropped the new ticket. A join now treats the two tickets as one invite.

**Cost.** One field in the catalogue.

**Test.** `TestASuccessorWithANamedInviteCanOfferAndRevokeThePublicOne`, and the script `enrolled-successor-has-no-public-invite`.
