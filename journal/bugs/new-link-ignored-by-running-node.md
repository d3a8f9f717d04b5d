# `run NEW-LINK` said "Joined" and then failed, on a machine whose node was running

**Fixed.**

**Found by** an outside test of the operator's commands.

**How it showed.** The running node went on dialling the sharer's old address.

**Cause.** It kept the invite that it had started with.

**Fix.** `join` and `run LINK` pass the invite on, and the nodes follow its trackers and seeds at once. A new ticket still needs a restart, and the command says so.

**Test.** `TestARunningNodeFollowsANewInvite`.
