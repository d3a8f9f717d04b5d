# Behind a tunnel that gives each name a stand-in address, no web server could be used

**Fixed.**

**Found by** an outside test that followed a report about another program.

**How it showed.** A tunnel answered every name with an address in 198.18.0.0/15, and had a /16 there on its interface. `curl` worked, but a chat refused the address.

**Cause.** Every network of the machine's interfaces counted as the home.

**Fix.** That range is reserved for benchmarks, so no home uses it. In it, only the machine's own addresses count as local.

**Cost.** The tunnel's own rules decide where such a name leads.

**Test.** `TestATunnelsStandInAddressesAreNotTheHome`.
