# With the seed behind symmetric NAT, three dozen chats waste a thin tracker's link, and fail

**Fixed.**

**Found by** an outside test at the system's limits.

**Class.** Broken promise.

**Promise.** E1, "no turn fails" while a slice has a holder; E8, "Every pair of dialable, cone and symmetric nodes can exchange slices".

**Trigger.** Plain use. The seed and 36 chatters are behind symmetric NATs, and the tracker's uplink is 4 Mbit/s.

**How it shows.** 2 of 2. Chats fail with `no reachable holder` after 60 to 130 s, before anybody has one whole slice. With 30 chatters, run on, 10 failed by 170 s. The tracker had then sent 78 MB, of which the seed supplied 19. 56a64e4b is the same.

**Control.** With `--private`, chatters open no circuits to each other. None fails, and the seed supplies 72 of the tracker's 81 MB.

**Cause.** `dialCandidates` in schedule/search.go, as in limits/crowd-behind-nat-chokes-a-slow-host, with a smaller crowd. Stuck chats open circuits to chatters that hold a chunk or two. Those share the link with the seed's circuits, so its chunks come too late (read). network/relay.go assumes 50 Mbit/s.

**Fix.** [Rationing circuits](crowd-behind-nat-chokes-a-slow-host.md) ended the failures, but left the crowd with no whole slice after 170 s in two runs of three.
Now, while the seed talks, a circuit to a volunteer [needs a tracker with room](../spare-circuits.md). No chat failed in three runs, and the crowd had 5, 31 and 21 whole slices by then. The last two had later changes to the scheduler and the governor too.

**What remains.** Every byte crosses the tracker's 4 Mbit/s, so these chats need about ten minutes. The seed supplied 50 to 54 of the tracker's 82 MB. On virtual links small packets take an eighth of that link, and volunteers supply a part once they have whole slices.

**Test.** `TestScripts/circuits`, `TestARelayTakesSpareCircuitsOnlyWhileItHasRoom`, and the script of this name in `test/outside`.
