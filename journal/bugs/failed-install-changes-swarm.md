# A failed `service install --join` put the earlier service back in the other swarm

**Fixed.**

**Found by** a second outside test of the fixes to the operator's commands.

**How it showed.** The donor then kept copies for a swarm that its owner had not joined.

**Cause.** The settings were put back, but not the invite.

**Fix.** The invite is put back too. See [the related bug](failed-service-install-removes-the-service.md).

**Test.** `TestAServiceThatDoesNotStartLeavesTheEarlierOne`.
