# A ban written as an IPv4-mapped prefix shut nobody out

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `ban ::ffff:198.51.100.0/120` was accepted and listed, and the donor stayed.

**Cause.** Peers' addresses are compared in their IPv4 form, and the prefix was not.

**Fix.** The prefix is converted.

**Test.** `TestAMappedPrefixIsBannedAsIPv4`.
