# Placing copies by uplink, and stripes: neither helps

**Decision.** Placement counts copies, and takes no account of donors' uplinks. Nor does it cut slices into stripes. We tried both in the simulation, and neither helped. This stands.

**Problem.** On drawn swarms a third of the slowest turns' excess was spent waiting for slices whose holders were all busy. Placement counts copies, and not their uplinks. We guessed that it should make each slice's
holders able to serve it together, also to peers behind symmetric NAT; that a new model's first copies should go to fast, dialable donors; and that stripes would let every uplink serve every slice.

**Result.** Placement is unchanged. All the options are in 4d45b56, each behind a switch, and were removed by the next commit. For example:

    kestrel-lab sweep swarms/ --vs trials.stripes=4 --vs trials.oracle=2

The figures are [simulated](simulation.md), with drafts of the new scheduler, on the 230 cheapest of drawn swarms 1 to 100 and 201 to 400. They are changes in the p99 ratio, with 95% intervals, against the mean of two or three runs without the option.
No turn failed in these sweeps.

## Models that are already spread

123 swarms, whose ratio was 1.87. We began with oracles, to see whether there was anything to win.

| | change |
|---|---|
| The ceiling: every donor holds everything, whatever its disk | −0.33 ± 0.10 |
| An oracle that knows the true uplinks fills the best donors first, and evenly over the slices | −0.04 ± 0.03 |
| The same oracle, knowing only who can be dialled | −0.01 ± 0.04 |
| Donors report their true uplinks from the start | 0.00 ± 0.04 |
| Four dialable copies of each slice, not one | +0.06 ± 0.05 |
| Five times the pace for extra copies; and those only to the fastest donors | +0.02 ± 0.03; +0.03 ± 0.04 |
| Fast donors evict cold copies, to have room for what chats wish for | 0.00 ± 0.03 |
| Four stripes to a slice, each placed by itself (34 swarms) | +0.18 ± 0.19 |
| The same with the first scheduler (42 swarms) | −0.03 ± 0.12 |

A donor that holds a tenth of a model can serve a tenth of any chat's rare slices, however they are chosen or cut. So a fast donor's disk, and not our choice of its contents, bounds what its uplink is worth. Stripes only even out the luck,
of which a dozen copies and a layer's many slices leave little; and they multiply the slices to be found. Here all copies were striped, the floor's too, which is the best case for evenness and the worst for lookups.

The gap to the ceiling is there because the ideal swarm lets any uplink serve any byte. Part of it cannot be closed: a slice that one chat needs has to leave one of its holders once.

## New models

107 swarms, whose ratio was 1.83 to 1.84.

| | change, and in a second trial |
|---|---|
| First copies only to the fastest dialable donors, their true uplinks being known | −0.02 ± 0.03 |
| First copies to any donor, dialable or not | −0.03 ± 0.03, −0.03 ± 0.02 |
| First copies in the model's order, ahead of the chats | −0.03 ± 0.03, 0.00 ± 0.03 |
| Four times as many first copies on order | 0.00 ± 0.03 |
| No copies at all while chats fetch the model | 0.00 ± 0.04; seed repeats rise from 2.2 to 2.5 |
| Copies after the first are paced while chats fetch it | −0.04 ± 0.04, −0.02 ± 0.03 |

While chats wait for the seed it has nothing to spare for donors, so where their copies go matters little. The model's order looked like a gain, and was written out in full; with other random choices and another draft of the scheduler it was gone.
Pacing cuts the donors' traffic by 40%, but a model in constant use would then be slow to reach its three copies, just when losing the seed would hurt most. Giving up the dialable copy would leave peers behind symmetric NAT to depend on the seed.
Neither is worth 2%.

One trial did help in all three of its runs, by 0.05 to 0.06 ± 0.05: letting a donor store whatever it fetches for its neighbours, as if it always had room. That is an upper bound on what the scheduler's slices in transit could still gain.

## What we nearly deleted

Drawn swarms last minutes, and in them three old mechanisms changed nothing (each within ±0.04). Each turned out to matter elsewhere.

| without | where it shows | mean ratio |
|---|---|---|
| more copies of popular slices | `quiet-hour`, 8 seeds | 5.02 to 5.88, and the seed's share from 6.6% to 10.4% |
| naming holders by their spare uplink | the same | 5.02 to 5.30 |
| steering others away from scarce dialable peers | `walled-in`, 6 seeds | 4.35 to 4.48 |

We wrote `quiet-hour` for this check, because a sweep of launches cannot see what placement does over hours.
