# Behind a proxy, one dead name server failed every chat with a plain HTTP model

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** The first of two name servers was down, so a lookup took 5 s. The chat failed after 62 s, and worked with no proxy.

**Cause.** The lookup ended after 2 s, before the second name server was asked, and its failure was remembered for as long as a chat waits.

**Fix.** That of [slow-name-server-leads-proxy-home](slow-name-server-leads-proxy-home.md). The chat takes 5 s.

**Cost.** None of its own.

**Test.** `TestASlowOrFailedLookupIsNoAnswer`.
