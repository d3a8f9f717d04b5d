# `share` revoked the public invite of a swarm that `init` had made, after a restore

**Fixed.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** Its donors were shut out for good.

**Cause.** This version's own packed release was taken for a sign of an earlier version's link.

**Fix.** `share` marks the data folder as its own. A swarm that `init` made and an earlier version then shared is still closed at the next `share`, because it cannot be told from any other old share, and its link was no secret either. Its operator can run `kestrel host` instead, which keeps it open.

**Test.** `TestShareLeavesOpenASwarmThatInitMade`.
