# In a closed swarm, `rotate-key` passed off the operator's secret invite as "the new invite"

**Fixed.**

**Found by** a review of the operator's commands.

**How it showed.** An operator who handed it out could not later revoke it apart from the invite of their own machines.

**Cause.** The command prints the invite that the operator's machines use, which is the public one only in an open swarm.

**Fix.** The command and its help say which invite it is, and how to print a volunteer's.

**Test.** `TestRotateKeyDoesNotPassOffTheOperatorsOwnInvite`.
