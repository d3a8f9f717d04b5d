# `share` revoked the public invite of a swarm that `init` had made and an earlier version had shared

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The swarm's donors were shut out until they got a new invite.

**Cause.** `share` closed every swarm that an earlier version had shared, because [its link held no secret](6.2-no-invite-needed.md). That version did not record whether `init` or `share` had made the swarm.

**Fix.** `share` starts the tracker before it publishes. So a swarm with a model that was published before its tracker first ran is `init`'s, and stays open. Linux records the times that show this. In any other case `share` asks the operator first. With no terminal and no such sign it still closes the swarm, since nothing else tells the two apart, and the other mistake lets strangers in.

**Test.** `TestAnOpenSwarmIsClosedOnlyIfShareMayHaveMadeIt`, `TestShareLeavesOpenASwarmThatInitMade`.
