# After a move to a server with another tracker's key, invites still had the old server's address for the seed

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** With the tracker down, a newcomer failed beside a running seed.

**Cause.** A seed [followed only a tracker that had kept its id](moved-server-keeps-old-seed-address.md).

**Fix.** If a seed's address is beside where any tracker is or was, `host` lists it beside its own tracker. `trackers --remove` says what to do for a seed that runs by itself.

**Test.** `TestAHostListsItsSeedBesideItsOwnTracker`.
