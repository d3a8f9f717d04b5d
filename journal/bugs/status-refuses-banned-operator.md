# `status` was refused to an operator whose own network was banned

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** It said that the swarm's operator had banned the machine, while `peers` and `ban` worked.

**Cause.** It visited the trackers under a new identity, as a volunteer does.

**Fix.** If it is refused in the operator's folder and has no `--join`, it asks again with the signing key, to which no ban applies.

**Test.** `TestStatusAnswersAnOperatorWhoseNetworkIsBanned`.
