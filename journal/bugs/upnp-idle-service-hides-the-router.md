# A router's idle UPnP service hid the one that works

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** `share` said that 0.0.0.0 was behind another NAT, and signed a LAN address.

**Cause.** The first service found was used.

**Fix.** The first one that has a WAN address is.

**Test.** `TestUPnPPassesOverAnIdleService`.
