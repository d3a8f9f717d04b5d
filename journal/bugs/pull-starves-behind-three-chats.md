# A pull failed behind three honest chats at its only holder

**Fixed.**

**Found by** an outside test of the network.

**How it showed.** The seed was down, and three chats kept a donor's 2 Mbit/s busy. `pull --all` of another model failed with `no reachable holder` after about 80 s.

**Cause.** A pull stated no urgency, so it ranked below any chat that was later than its own wait. Its guaranteed share of the uplink would have taken minutes to bring a chunk.

**Fix.** A pull or an export that has had no chunk for 15 s claims the urgency of [a starving chat](../starving-chats.md), and [repeats it](newcomer-starves-behind-honest-crowd.md). As for a chat, that wins one chunk.

**Cost.** The chats at such a holder give up one chunk to each pull every 15 s or more. With enough pulls some pull is always starving, and a chat then gets little more than each of them.
Behind twenty private pulls at an only holder with 2 Mbit/s, a chat took 160 s, where it had taken 69 s. Behind forty it had not ended after 400 s, where it had taken 93 s, but 19 of those pulls had failed, and now none did.
Pulls that share among themselves cost little or nothing.

**Test.** The last two stories of the besieged source in `priorities.txt`, among the scheduler's scripts.
