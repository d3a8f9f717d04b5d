# A name server that took three seconds got a volunteer's proxy sent into the home

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** A model's HTTPS host had a private address, and its lookup took 3 s. One chat had the proxy connect four times to another machine in the home.

**Cause.** The lookup was given 2 s, its error was dropped, and "no addresses" was remembered for a minute. A name with no addresses was left to the proxy.

**Fix.** The proxy is sent only a name whose addresses this machine has seen and permitted. A lookup has 15 s, and one that fails is not remembered. Treating only a timeout differently would not do, since the name's owner can as easily answer "no such name" ([known-proxy-only-name-leads-home](known-proxy-only-name-leads-home.md)).

**Cost.** A request can wait 15 s for a name server. Over HTTPS the proxy still makes its own lookup, and a name's owner could give it another answer. The machine there gets a TLS handshake, and no request unless it has a certificate for the name.

**Test.** `TestASlowOrFailedLookupIsNoAnswer`.
