# A member could aim a volunteer's dials at the volunteer's own IPv6 network

**Fixed.**

**Found by** an outside test of the project's security.

**How it showed.** A member gave an address in the volunteer's own /48 with `%1` added, and the volunteer sent QUIC handshakes there.

**Cause.** No prefix contains an address that has a zone, so it passed for a distant one.

**Fix.** An address with a zone is refused, whether a member states it or a stand-in names it.

**Test.** `TestAZoneDoesNotHideAnAddressOfOurOwnNetwork`.
