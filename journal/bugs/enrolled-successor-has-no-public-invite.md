# A successor who was an enrolled donor could not offer the public invite

**Fixed.**

**Found by** an outside test of publishers and successors.

**How it showed.** The public page answered 404.

**Cause.** The takeover kept the public ticket only if the successor had joined with it.

**Fix.** It makes another. The former one goes on working, and is revoked with it.

**Cost.** One field in the catalogue.

**Test.** `TestASuccessorWithANamedInviteCanOfferAndRevokeThePublicOne`, and the script `enrolled-successor-has-no-public-invite`.
