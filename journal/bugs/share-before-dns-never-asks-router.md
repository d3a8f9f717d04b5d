# If its name did not resolve when `share` started, it never asked the router for its ports

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** No friend could connect until it was restarted.

**Cause.** A name without an address was read as needing no router.

**Fix.** A machine with a private address asks the router anyway, and the swarm keeps its addresses.

**Test.** `TestANameThatIsNotFoundYetStillGetsItsPorts`.
