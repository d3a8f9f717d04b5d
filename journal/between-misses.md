# What a throttled network gets between a chat's misses

**Decision, which stands.** For five seconds after a network has had to [give way](the-five-busiest.md), its batches take a tenth of the usual time, or one chunk. It may still use all of the idle uplink.

**Problem.** At c5ad0150, `make hostile` missed [its bar](hostile-bars.md): "acknowledge early" slowed a chat in a settled swarm 2.27 times, and the honest crowd 2.26 times.

We guessed that early receipts had begun to pay. They had not: "claim to be late" and "read nothing" cost as much, and the uplink goes by what the transport has taken.
The bar had fallen, from about 4, because that run's crowd was kind. A log of each batch then showed what the attacks cost. A throttle holds only while a chat has an ask queued.
Between its misses the attackers got batches of 40 ms, and nearly every miss waited for one.

**Options.** Keeping the throttle on between misses would leave an uplink idle while an honest, late chat waited, so we did not build it. Short batches cost only CPU.

Each figure is one run on quiet cores, with the range of the four chats in brackets:

    go test -run='^$' -bench='Bar/settled/(honest|claim|ackn|read_no)' -benchtime=1x ./test/hostile

| load | before, on 9 cores | short batches (c86bce29), on 6 cores |
|---|---|---|
| sixteen honest chatters, who set the bar | 2.26 (2.5 to 2.6 s) | 4.24 (2.3 to 5.8 s) |
| claim to be late | 2.11 (2.2 to 2.8 s) | 1.76 (1.8 to 2.2 s) |
| acknowledge early | **2.27** (2.4 to 2.6 s) | 1.73 (1.9 to 2.2 s) |
| read nothing and redial | 2.17 (2.3 to 2.4 s) | 1.77 (1.9 to 2.2 s) |

The bar swings with the crowd's first chat. We suspected the short batches, since the crowd's networks are sometimes throttled too. But in five alternate runs on three busy cores, that chat took 4.4 to 6.7 s with them, and 4.5 to 6.7 s without.

**What is left.** The chat makes few guesses at a full uplink, so it still stops more often than in an idle swarm. Where one chunk already fills a batch, as on most home uplinks, this changes nothing.
On three starved cores the attack gave 3.65, against a bar of 3.73.
