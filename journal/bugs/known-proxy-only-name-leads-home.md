# A name that only the proxy could resolve led a volunteer's proxy into the home

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** The volunteer could not resolve a model's host, and its `HTTPS_PROXY` resolved that to a private address. The proxy connected there four times.

**Cause.** Such names were let through over HTTPS on purpose, for networks in which only the proxy can look names up. The promise listed that as an exception.

**Fix.** They are refused, unless the owner has set `trust-proxy`. The error names the setting.

**Cost.** A volunteer in such a network must run `kestrel config trust-proxy true` once.

**Test.** `TestAProxyIsUsedButNeverSentIntoTheUsersOwnNetwork`.
