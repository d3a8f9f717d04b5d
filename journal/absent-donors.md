# Absent donors, and what copying costs

**Decision, which stands.** Three copies are restored at once, and further ones after a grace. Slices with no copy get the seed and the room first. While nobody chats, cold slices grow past five copies only within 3% of the uplinks.

All figures are simulated, once each.

## An outage

    kestrel-lab sim scenarios/outage-half.yaml --set placement.ample=8,placement.keepssurplus=true --until 630

Half of the donors are cut off for ten minutes. Three copies then need 51 GB, and 50 slices have none. The seed needs 85 s for those, and the tracker 15 s to notice.

| | every slice has a copy | donors received | p99 excess |
|---|---|---|---|
| before | 477 s | 304 GB (82 with no outage) | 18.0 s |
| the grace and the 3%, and no second order for a repair that queues at the seed | 471 s | 72 GB (62 with no outage) | 14.7 s |
| and the seed's rule (268f095e) | 127 s | 74 GB | 22.5 s |

**The seed** gave repairs a quarter of its uplink. They now go before any chat that has another source, up to 90%, which costs those chats time. A larger share for all repairs would be simpler,
but anybody can call an ask a repair, and could then have starved the chats that have no other source. The seed now [needs a tracker's word](vouched-restorations.md) that a slice has no copy.

Since [only the repairs that a tracker vouches for](vouched-restorations.md) go first, four random seeds give 113, 143, 88 and 86 s (5 to 8, at 258b4a5e). Their bars, of 1.25 times the seed's time plus 15 s, are 124, 158, 98 and 94 s.
Before that, a tenth of the seed went to repairs that were only queued at a busy holder, and so said that they had no other source.

**The grace** is two minutes, which covers a restart, and fifteen if a tenth of the donors went together. We did not try a long grace for all, since it would leave many slices at three copies all evening.

**Tight disks.** With room for 2.2 copies left, 18 of 1,612 slices with no copy had one after ten minutes. They come through one uplink, so the other repairs take the room first.
Room is now set aside, which in the planner's test takes the slices that never get a copy from 69 to none. In the simulation it gives 68 in ten minutes, of the 340 that the seed could send. The seed is full there, probably with chats that have no other source.

## Nights

    go test ./internal/tracker/placement -run TestChurn/default -v -timeout 0 -days 30 -nights

There is no seed, 15% of the donors die each hour, and half go off over three hours each evening.

| policy | slices ever without a sound copy on a donor that is up | fewest copies | Mbit/s with nights | without |
|---|---|---|---|---|
| five, then paced at 7% | 0 (one seed, no rot) | 2 | 765 | 840 |
| four, then paced at 4.4% | 2 (one seed) | 0 | 566 | 528 |
| **five, then paced at 3%** | 0 (five seeds, three with rot) | 1 | 599 to 646 | 516 |

So the saving spends margin: some slice is below three copies for 4% of the month without rot, where it was for 0.06%.
We did not try learning donors' hours. At this churn a donor lives under seven hours, so one in 37 sees a second evening.

## Traffic against waits

This is the outage's swarm with no outage, and with 30 chatters, before the last rule below.

| copies at the start, and pace | Mbit/s | p99 excess | mean |
|---|---|---|---|
| 10, at 7% | 1,045 | 7.9 s | 3.5 s |
| 8, cold slices at 3% | 787 | 8.1 s | 3.7 s |
| 6, cold slices at 3% | 789 | 9.7 s | 4.3 s |
| 5, and no more for hot slices (an earlier scheduler) | 509 | 10.5 s | 5.3 s |

The grace and the 3% took `donor-exodus`, seed 101, from a p99 of 85 s to 115 s. Turning off either alone changed nothing.
So while chats use the swarm, the pace is 7% again, and copies beyond five have no grace. [An allowance for upkeep](upkeep.md) now bounds what that costs in the long run.
