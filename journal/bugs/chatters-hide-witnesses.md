# In a crowded swarm, `leave` and a lowered cap found no witness, although other donors had every slice

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** Beside 16 dialable chatters, a donor behind NAT deleted nothing in 76 s, and `leave` kept all 50 of its slices as last copies.

**Cause.** Where nobody was enrolled, a tracker that was asked for witnesses drew its 16 answers from donors and chatters alike. The asker then dropped the chatters.

**Fix.** It draws them from the donors alone, and adds the seeds.

**Test.** `TestChattersHideNoWitness`.
