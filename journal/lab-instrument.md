# An instrument that does not flatter

**Decision.** The lab works out floors, copies and failed turns by itself, and does not take a node's word for them. This stands.

## The problem

Every later decision rests on p99 excess, which is a difference: stall less floor. A floor that is too high, a turn that quietly drops out, or a copy
that is only claimed would each make the swarm look better than it is, and nothing else would show it.

## Floors come from a reference run, and were too high

A floor could be counted by the node, from what it fetched, or beforehand, by running the engine on a full local file. We do the second: the node's count would
rise with its own waste, and a failed turn would have none. The sizes are the scenario's, not the manifest's, so a fat header cannot raise a floor.

To check that, we compared it with a separate program, the yardstick, which draws picks straight from the routing law with no engine. These are medians
over seeds 1 to 20 (`go test -v -run Yardstick ./lab/fluid`):

| | | GB needed | floor p50 | floor p99 | ideal excess p50 | ideal excess p99 |
|---|---|---|---|---|---|---|
| launch-small | yardstick | 483 | 6.7 | 121.0 | 1.4 | 32.9 |
| | lab | 482 | 6.7 | 120.5 | 1.2 | 30.2 |
| true-size | yardstick | 14 | 10.6 | 57.6 | 16.1 | 35.1 |
| | lab | 14 | 10.9 | 59.2 | 15.3 | 35.7 |
| cold-tail | yardstick | 233 | 15.3 | 115.1 | 1.4 | 2.8 |
| | lab, at first | 264 | **18.9** | 126.4 | 1.5 | 3.1 |
| | lab | 238 | 16.5 | 118.8 | 1.3 | 2.9 |

The first try was 23% high on cold-tail. The router drew a duplicate pick again from the top. With three hot experts a third of second picks are duplicates, and
each redraw was another chance of a cold one, so far more than `1 - hot_share` of picks were cold. Now a hot duplicate is redrawn among the hot (04bbf14).

The other scenarios were compared once, in the same way (`launch-night` over four seeds). Each cell is the yardstick's figure, then the lab's:

| | GB needed | floor p50 | floor p99 | ideal excess p50 | ideal excess p99 |
|---|---|---|---|---|---|
| real-routing | 766, 765 | **25.7, 30.2** | 413.1, 413.3 | 2.7, 3.3 | 80.7, 91.6 |
| walled-in | 402, 403 | **13.6, 15.3** | 126.1, 127.3 | 0.6, 0.5 | **14.2, 6.8** |
| bad-night | 483, 482 | 6.7, 6.7 | 121.0, 120.5 | 1.4, 1.4 | 61.7, 52.8 |
| tight-repair, donor-exodus | 412, 411 | 20.4, 18.7 | 541.9, 542.5 | 1.0, 0.9 | 5.2, 5.2 |
| launch-night | 17,079, 17,086 | 15.7, 15.8 | 529.9, 528.9 | 1.3, 1.3 | 7.0, 5.6 |

Bytes and the p99 floor agree within 1%. The figures in bold do not. The yardstick's own p99 ideal excess for `walled-in` goes from 1.5 to 208 with the seed, so that one says little.

## Two median floors that disagreed

We first put both down to noise, and were half right. A chatter has two turns, and the second needs little. So the median of all floors falls in the gap between first and second
turns: in a typical draw it is the largest floor of any second turn, which is an extreme and not a middle. These are medians over seeds 1 to 1000, the yardstick's and then the lab's:

    go test -run - -bench Floors -benchtime 1000x ./lab/fluid -scenario "$PWD/scenarios/walled-in.yaml"

| floor p50, s | all turns | first turns | second turns | all turns: the range of 50 medians of 20 seeds |
|---|---|---|---|---|
| real-routing | 25.9, 26.4 | 131.7, 131.7 | 0, 0 | 20.6 to 30.2, 21.1 to 32.5 |
| walled-in | **13.6, 15.3** | 40.3, 40.2 | 1.70, 1.70 | 11.9 to 15.3, 13.6 to 16.2 |

The mean floors agree within 0.3%. **`real-routing`'s 18% was noise**: on 20 seeds the yardstick differs from itself by over 10% two times in five.

**`walled-in`'s 13% is real**, and is one slice: eight against nine, on a 100 Mbit/s link. To see whose it is, we put other routers into a copy of the yardstick:

| router | seeds | slices in a second turn: mean, variance | floor p50: mean, median over seeds |
|---|---|---|---|
| the yardstick's, which rounds a layer's expected number of cold picks up or down | 1000 | 3.30, 3.89 | 13.8, 13.6 |
| the same, with a Poisson number | 1000 | 3.29, 4.29 | 14.5, 13.6 |
| the law, token by token, so that duplicates are drawn again | 100 | 3.42, 4.56 | 15.0, 15.3 |
| **the lab** | 1000 | 3.40, 4.48 | 15.0, 15.3 |
| the law, but with a hot duplicate drawn again from the top | 100 | 3.81, 5.18 | 16.1, 15.3 |

The yardstick's two short cuts thin the tail, and this figure is the tail. The lab follows the law, so we changed nothing, and this one figure stays outside the 10% that we aimed at.

## What kernel links hide

They run the real program and carry encrypted packets, and at first showed no lone miss and no relay share.

A lone miss could have been guessed from the gaps between tokens, but a gap adds up all the layers of a pass. The program could have timed itself, but then a figure with a bar would rest on its word.
Instead `--system packages` runs the product's packages on kernel links, under the same stopwatch as on emulated ones.

The relay share is [estimated](../docs/contributing/links.md#kernel-links) from links and disks. We ran ten nodes at scale 1, with the seed and four of seven chatters behind symmetric NAT, once each way:

| | lone miss p50, p99 | relay share | overfetch |
|---|---|---|---|
| emulated | 0.57, 1.34 | 0.18 | 1.83 |
| kernel, the program | | 0.49 | 1.94 |
| kernel, `packages` | 0.47, 1.35 | 0.43 | 1.80 |

So it is only a ceiling: a disk shows what was fetched without need, and not how much of that was then sent on.

## Shares are dealt, not tossed

Tossing a coin for each node gives no corrupt donor at all in one run of 22, when 5% of 60 should be. So quantiles are evenly spaced, with a random offset and order: each node's
draw is still uniform, and the counts are exact. Each purpose has a generator of its own, so a new draw shifts no old one, and rivals meet the same prompts and nearly the same victims.

## Which turns may be left out

Only one that a fault hit, judged by overlapping times after the run and not by the order in which messages came. A node that crashes by itself is no fault
of the scenario's: its turns fail, and it is named. A wrong reply counts even in a turn that is left out.

## Copies

Asking the tracker is cheap and proves nothing. File names are hashes, but a name is only a claim. So the census hashes each file once, again after rot, a wipe or a rewind, and counts it only if
the link also saw the donor report it. It skips folders whose time has not changed. That soon paid: in `mishaps` the tracker was content while a repair
stayed open for 86 s, because one of its three copies was a boaster's that it had not yet audited.

A repair is over when all the slices owed have three copies at the same moment. Letting each count once it had touched three would hide a second death.

## The split by cause

Only a node knows why it waited, so on emulated links this is the one figure that comes from the code under test. It is only a split: the total is the lab's own, and what a node does not account for is shown as unexplained.

On `real-routing` a quarter of the slowest turns' excess was unexplained. The lab credited a node with every wanted byte that came while it waited, but a prefetched slice that the turn
never uses is no part of its floor. That time now has a name, surplus. In the first 270 s of `real-routing` at `--fraction 0.6`, surplus was up to 11.7 s of a turn, and no turn had more than 0.2 s left unexplained.

## Scenarios that nobody designed for

We wrote seven awkward files (2 MB slices at scale 2000, no dense weights, a disk with room for one expert, a seed behind NAT, only liars for donors, recorded routing on small disks), and drew 44 more at random:
scales from 1 to 2000, up to three models, every event and vice, and in about a third a seed that dies for good. Two ran on kernel links. No reply was wrong, no node crashed, and none overfilled its disk.

- Turns failed in two. In one, the seed and all trackers were away for longer than a chat's patience, as was meant. In the other the seed was down at the moment of publication, and chats were told within
  seconds that the model was unknown.
- A repair never ended in eleven. In ten, the honest donors had room for only about three copies. In the other they had room for five, but a fifth of the donors were liars, and the seed was dead; we did not find the cause.
- The lab's estimate of the disk that a run needs ignored chatters' caps, which reading it for these files showed.
