# With the seed behind symmetric NAT, three dozen chats waste a thin tracker's link, and fail

**Open.**

**Found by** an outside test at the system's limits.

**Class.** Broken promise.

**Promise.** E1, "no turn fails" while a slice has a holder; E8, "Every pair of dialable, cone and symmetric nodes can exchange slices".

**Trigger.** Plain use. The seed and 36 chatters are behind symmetric NATs, and the tracker's uplink is 4 Mbit/s.

**How it shows.** 2 of 2. Chats fail with `no reachable holder` after 60 to 130 s, before anybody has one whole slice. With 30 chatters, run on, 10 failed by 170 s. The tracker had then sent 78 MB, of which the seed supplied 19. 56a64e4b is the same.

**Control.** With `--private`, chatters open no circuits to each other. None fails, and the seed supplies 72 of the tracker's 81 MB.

**Cause.** `dialCandidates` in schedule/search.go, as in limits/crowd-behind-nat-chokes-a-slow-host, with a smaller crowd. Stuck chats open circuits to chatters that hold a chunk or two. Those share the link with the seed's circuits, so its chunks come too late (read). network/relay.go assumes 50 Mbit/s.

**Suggested fix.** While the seed is reached through a tracker, open no other circuit through that tracker. Pace the relay by its measured uplink, seeds' circuits first.

**Elsewhere.** A donor behind symmetric NAT that has the only copy (guess).

**Fixed in part.** With [circuits rationed](crowd-behind-nat-chokes-a-slow-host.md) no chat fails within 170 s, and the seed supplies 57 of the tracker's 82 MB, where it supplied 19 of 78. But in three runs the crowd had no whole slice by then twice, and one once.

**Test.** The script of this name in `test/outside/open` is expected to fail.
