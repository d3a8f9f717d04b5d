# How a swarm that trusts nobody saves its room

**Decision.** No copy is evicted there, [as before](whom-to-trust.md). Instead a tracker remembers which models never had their copies, makes no spare copy in room that promised ones will need, and books the room for missing copies that only just fit. Spare copies may still fill half of each disk, and `status` asks for the room of four copies, which restarts need. This stands.

## The problem

No rule can free a full disk among strangers. But honest swarms filled their disks, or stranded their last room, in ways that need no trust to avoid. The figures below are from the planner's own test world, whose donors obey at once.

## What worked

**A restart spent the reserve.** The tracker now saves a list, as [the bug's page](bugs/restarted-tracker-spends-the-reserve.md) describes.

**Spare copies were made while a model waited for its seed.** A slice with no source held nothing back, so spare copies of other models took its room for good. Now the missing promised copies count as made, when the tracker asks whether there is room for one more copy of everything. The cost is that a listed model which is lost for good holds spare copies back, until it is withdrawn.

Large donors could still make a swarm look roomy whose third copies all need the small ones. So none is made either if fewer of the missing copies would fit once the disks were half full. Of 3,794 drawn swarms that fitted with no spare copies, 30 were left short before, and 1 is now.

**The last room was stranded,** with donors that already held the needy slices. The first cure preferred the donor whose room was of least use to the others, waited up to 10 s for it, and sorted the slices by their choices. It had four tunables, and cut 86 stranded swarms in 12,000 to 9.
We had guessed that slices of unequal sizes ruled a matching out. They only make it inexact, and that is where it gains most.

Now each round books a place for every missing copy, the largest first, and moves earlier bookings along augmenting paths. A copy may still go to any donor that has unbooked room. So a donor is refused a copy only if it has others to fetch, and no timer is needed against a slow stranger.
We drew swarms of five to ten uneven donors, a third of them slow.

| case | swarms | left short by the first cure | by bookings |
|---|--:|--:|--:|
| one death, and an exact matching fits | 8,240 | 3 | 0 |
| two deaths, likewise | 1,841 | 3 | 3 |
| a new model, likewise | 2,145 | 35 | 0 |
| one death, with every seventh slice four times as large; not all of these can fit | 2,790 | 963 | 802 |
| a new model of such slices | 3,000 | 1,416 | 906 |

Repairs took as many rounds as before. A slice that is down to one copy was never refused a donor, which probably explains the second row. [A storm](bugs/storm-270331-leaves-three-slices-short.md) has since narrowed that, and shown that only empty room may be booked. The sorting gained nothing beside the bookings, so it has gone too.
Nothing is booked while the copies would fit without the two roomiest donors, or while over 10,922 slices are needy. With 400,000 needy slices, a round takes 190 to 430 ms, against 150 to 350 ms before.

**Asking for the room that restarts need.** A slice gets a fourth copy while one holder is away, and then never needs another. Eight donors with 2,100 slices were each switched off for a night, in turn.
With room for 3.5 copies, some death could not have been repaired after the first night, and with 3.9 after the third. With 4.0, every death still could after 200. So `status` and `publish` ask for four.

## What did not

**Fewer spare copies.** Thirty donors had room for twelve copies of a model. Then either ten of them died at once, or a model 2.4 times as large was published. Each row sums 20 seeds.

| spare copies may fill | copies of a slice | slices left with no donor, of 5,000 | new slices left short, of 12,000 |
|---|---|---|---|
| **half of a disk** | 6.0 | 1 | 5,976 |
| a third | 4.0 | 35 | 0 |
| a quarter | 3.1 | 134 | 0 |

A model that waits loses nothing, and its operator has two remedies. A slice with no donor may be gone. Any share only moves the size at which a new model no longer fits.
Chats pay too. We simulated `outage-half` with no outage and nobody trusted, on three seeds, and capped each slice's copies. The figures are the waits over those of a perfect swarm. No turn failed.

| copies of a slice | mean | p99 |
|---|--:|--:|
| **12, or 36 if it is hot** | 1.03 | 1.18 |
| 5 | 2.04 | 2.14 |
| 4 | 2.41 | 2.62 |
| 3 | 3.12 | 3.46 |

So the half stays.

**No spare copy at all while any slice lacks three.** We expected that to slow a launch, and it did not: in `home-links` with disks of 3 to 6 GB, the simulated mean wait was 2.02 times a perfect swarm's, against 2.04. Six days of churn and nights lost nothing either.
But one slice that is lost for good, or one dead web server, would stop every model's spare copies. The narrower rules above keep the room without that.

**Calling off repairs when the donor returns,** and ordering none for the files that it is still checking. We played both at their best in the planner's test world, without building the messages that they need: a repair ends at no cost, and the check takes no time.
Eight donors had room for 3.9 copies of 2,100 slices. Each fetched a slice in 8 s, and checked five a second. The table says after how many restarts some death could no longer be repaired.

| a donor is away for | as it is | calling off | awaiting the check | both |
|---|--:|--:|--:|--:|
| 16 s | 12 | 18 | 43 | 103 |
| two minutes | 7 | 9 | 12 | 15 |
| a night | 3 | 3 | 3 | 3 |

Both only put the end off, and neither helps with a machine that is off for a night. Each would also let a stranger hold a repair up, by coming and going or by claiming unchecked files, which no audit covers.

## The month of churn and nights

    go test ./internal/tracker/placement -run TestChurn/default -v -timeout 0 -days 30 -nights -policy '{"KeepsSurplus":true}'

Without that policy the test plays a swarm that evicts. Each was run once with the rules of this page.

| | slices ever without a sound copy | fewest copies | some slice has under three | Mbit/s |
|---|--:|--:|--:|--:|
| nobody is trusted | 0 | 1 | 4.4% of the time | 646 |
| copies are evicted | 0 | 1 | 4.3% | 648, [as before](upkeep.md) |
