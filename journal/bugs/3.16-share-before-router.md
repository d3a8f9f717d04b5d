# `share` signed its LAN address over the public one when it started before the router

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A friend who then used the link took the new charter, and never reached the swarm again.

**Cause.** With no answer from the router, the machine's own address was taken for the swarm's.

**Fix.** A public address is kept until a router reports another, or the operator gives `--address`. `share` says so, and goes on asking the router.

**Test.** `TestASilentRouterDoesNotMoveTheSwarm`.
