# `share` revokes the public invite of a swarm that `init` made and an earlier version has shared

**Open.**

**Found by** an outside test of the fixes to the operator's commands.

**How it showed.** The swarm's donors were shut out until they got a new invite.

**Cause.** `share` closes every swarm that an earlier version has shared, because [its link held no secret](6.2-no-invite-needed.md). Nothing in the folder says whether `init` or `share` made it.

**Fix.** A swarm that only this version has shared stays open, also after a restore. For the rest, leaving them open would leave every old share with a given address open to strangers.

**Meanwhile** start such a swarm with `kestrel host`, which keeps it open.

**Test.** `TestShareLeavesOpenASwarmThatInitMade` has the part that is fixed, and a script shows the rest.
