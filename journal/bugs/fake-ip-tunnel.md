# Behind a tunnel that gives each name a stand-in address, no web server could be used

**Fixed.**

**Found by** an outside test that followed a report about another program.

**How it showed.** A tunnel answered every name with an address in 198.18.0.0/15, and had a /16 there on its interface. `curl` worked, but a chat refused the address.

**Cause.** Every network of the machine's interfaces counted as the home.

**Fix.** A volunteer may call an address in that range if its interface has a /16 or more of it, unless it is the machine's own. The first fix took the whole range for the Internet, for every purpose. That was wrong, since a real network can use it: the storm's does, and `publish` then refused its plain HTTP server.

**Cost.** The tunnel's own rules decide where such a name leads.

**Test.** `TestATunnelsStandInAddressesAreNotTheHome`.
