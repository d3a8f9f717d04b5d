# `run LINK` refused to run a model that was on the disk, if the link could not be saved

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** That happened with a link that the machine knew to be revoked, and with `--offline` and a link that was new to it. `run MODEL` worked.

**Cause.** `run` joins first, and failed when [the check of the invite](2.14-stale-invite-displaces.md) did.

**Fix.** If the machine has joined that swarm before, `run` says why the link is not saved, and goes on with the invite that it has.

**Test.** `TestALinkThatCannotBeSavedStillRunsWhatIsOnTheDisk`.
