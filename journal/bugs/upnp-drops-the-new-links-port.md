# `share` gave up the port of the link that it had just printed, once the old link's port was free

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** The link then led nowhere. A router that refused a taken port with another code was never asked for a different one.

**Cause.** The fix for [the moving port](upnp-link-changes-at-each-start.md) went on wanting the old port.

**Fix.** The first port that is granted is the one that is wanted. A port that has never been granted is given up after two refusals.

**Test.** `TestUPnPStaysWithThePortThatReplacedTheLinks`.
