# After its seed is away for 20 s, a crowd stays jammed for minutes

**Open.**

**Found by** an outside test at the system's limits.

**Class.** Broken promise. No chat failed or was wrong.

**Promise.** A10, traffic "is not all funnelled through the tracker"; A7, "within seconds". A11 lets a restart cost time, but this cost outlasts the fault many times over.

**Trigger.** An ordinary fault. 120 first chats, 108 behind NAT, at an operator whose tracker and seed share 8 Mbit/s. The seed is killed, and started 20 s later.

**How it shows.** 2 of 2. Two minutes after the seed's return no chat was answered. The uplink was full, and nearly half was relayed. With 100 chatters on 10 Mbit/s all ended after about 101 s, against 45. The tracker grew from 41 to 320 MB. 56a64e4b also answers none.

**Control.** With no restart all 120 are answered within 87 s, and 16 MB are relayed instead of 74.

**Cause.** As in limits/crowd-behind-nat-chokes-a-slow-host. The outage makes every chat stuck, so `dialCandidates` (schedule/search.go) opens circuits to other chatters. These take the seed's share of the uplink, which keeps the chats stuck (read).

**Suggested fix.** Open circuits only to holders of missing chunks, few at a time. Drop them when a direct source returns. Let the seed's chunks go before relayed ones.

**Elsewhere.** A frozen seed, and `host`.

**Fixed in part.** With [circuits rationed](crowd-behind-nat-chokes-a-slow-host.md) 13 MB are relayed, where it was 74. No chat was answered within 160 s all the same, on three cores that were shared. With 19 shared cores all were answered after 105 s, and the script held. It has also held by chance before the change, so this stays open until it has been timed on a quiet machine.

**Fixed on virtual links.** A tracker beside a seed now [declines circuits that only add speed](../spare-circuits.md), and those that were needed in the outage end with it.
A twin of the script has a p99 excess of 53 s, where it had 98, and the outage and one copy take 41. On real packets 9 MB were relayed. But the 122 processes had four shared cores, which were never idle: one run answered nobody within 158 s, and a second 78 chats within 154 s.

**Test.** The script of this name in `test/outside/open` is expected to fail.
