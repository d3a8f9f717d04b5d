# A `service install` that failed left no service, and one with a typo said that it ran

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** A full disk left nothing to start at boot. `--listen 4200` was saved, and the service exited at every start.

**Cause.** The earlier service was removed first, and starting a unit was taken as proof that it runs.

**Fix.** `--listen` is checked where it is set, and the settings are saved first. If the new service exits within five seconds, the earlier service, settings and swarm are put back.

**Test.** `TestAServiceThatDoesNotStartLeavesTheEarlierOne`.
