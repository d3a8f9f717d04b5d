# The page of a `share` served a banned network, which could use up the monthly cap

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A banned address downloaded the archive until the cap had stopped the swarm for everybody.

**Cause.** The page checked only the link.

**Fix.** That page and the public one refuse a banned network. A ban or a revocation also ends a download that has begun.

**Test.** `TestASharesPageServesNoStrangerAndNoBannedNetwork`.
