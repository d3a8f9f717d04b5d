# How a swarm that trusts nobody saves its room

**Decision.** No copy is evicted there, [as before](whom-to-trust.md). Instead a tracker remembers which models never had their copies, makes no spare copy in room that promised ones will need, and looks ahead when repairs only just fit. Spare copies may still fill half of each disk. This stands.

## The problem

No rule can free a full disk among strangers. But honest swarms filled their disks, or stranded their last room, in ways that need no trust to avoid. The figures below are from the planner's own test world, whose donors obey at once.

## What worked

**A restart spent the reserve.** The tracker now saves a list, as [the bug's page](bugs/restarted-tracker-spends-the-reserve.md) describes.

**Spare copies were made while a model waited for its seed.** A slice with no source held nothing back, so spare copies of other models took its room for good. Now the missing promised copies count as made, when the tracker asks whether there is room for one more copy of everything. The cost is that a listed model which is lost for good holds spare copies back, until it is withdrawn.

**The last room was stranded.** We drew swarms of five to ten uneven donors, killed one, and asked an exact matching whether the repair could fit. It could in 1,041 of 1,500.

| rule | swarms left short | rounds of orders |
|---|---|---|
| as before | 8 | 1,818 |
| prefer the donor with most room for each needy slice that it lacks, when the disks are nearly full | 7 | |
| the same, and wait for that donor | 7 | |
| wait for it whenever the usable room is under 1.1 times the missing copies | 7 | 1,818 |
| under 1.25 times | 2 | 1,830 |
| **under 1.5 times** | 0 | 1,853 |
| under twice | 0 | 1,947 |

Our wrong guess was that this happens only on nearly full disks. One large donor makes the swarm look roomy, while its room is of no use for the slices that it holds.
The zero was luck, too. Another draw, of 12,000 swarms, left 86 short before and 9 after. Sorting the slices by their choices left 11, and waiting more strictly left 9. What remains needs an exact matching, which slices of unequal sizes do not have.
A reviewer pointed out that a stranger who claims the most room could hold up every repair by working slowly. So the waiting ends after 10 s, and only the preference stays. Repairs that take minutes therefore gain less than these figures say.

## What did not

**Fewer spare copies.** Thirty donors had room for twelve copies of a model. Then either ten of them died at once, or a model 2.4 times as large was published. Each row sums 20 seeds.

| spare copies may fill | copies of a slice | slices left with no donor, of 5,000 | new slices left short, of 12,000 |
|---|---|---|---|
| **half of a disk** | 6.0 | 1 | 5,976 |
| a third | 4.0 | 35 | 0 |
| a quarter | 3.1 | 134 | 0 |

A model that waits loses nothing, and its operator has two remedies. A slice with no donor may be gone. So the half stays, and we did not go on to measure what fewer copies cost chats. Any share only moves the size at which a new model no longer fits.

## Not built

**Calling off a repair when the donor returns.** Only the tracker knows which holders count, so this needs a new message. It saves only the repairs that are unfinished, and those of [the open bug's test](bugs/restarts-fill-disks-for-good.md) have all finished by then. It should help with slices of real size and restarts of under a minute. A stranger who comes and goes could also use it to keep a repair from ever finishing, so it needs a limit.
