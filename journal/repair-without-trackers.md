# Repair with no tracker: a roll call, and one plan that everybody makes

**Decision, which stands.** While no tracker answers, each donor asks every other what it holds, plans for the whole swarm with the tracker's index and rules, and fetches only its own share.
A hash takes the place of the tracker's random draw, so there is no leader. Nothing is deleted. No deputies were built. [The reference](../docs/contributing/roll-call.md) has the details.

## The problem

With `host` killed beside 40 donors with five copies of 1,005 slices, and 15% of them leaving each sped-up hour, 21 slices had no copy after four hours at 56a64e4b. New donors could not join.
Three things make this hard. A [stand-in](stand-ins.md) sees eight members. Any donor may lie. And where nobody is enrolled, [a needless copy stays for good](bugs/lying-tracker-wastes-room.md).

## The options

Only the last was built, so the others have reasons and no numbers.

| option | why not |
|---|---|
| elect a donor as the tracker | Names are free, so a stranger wins. A donor obeys the tracker that it follows, and that one could fill every disk. |
| each holder watches the other holders of its slices | With hundreds of slices, those are all the donors. A new donor holds nothing, so nobody would watch or fill it. |
| gossip signed lists, with a few connections each | A list at second hand shows no network and can be asked for no proof, so one machine could be any number of copies. |
| each donor takes a short slice with some probability | The mean is right. But with one expected taker, 37% of the copies wait for another round, and 1.58 are made for each that is needed (by calculation). |
| **a roll call, and a hash for the draw** | chosen |

Donors that count the same copies make the same plan. Where their counts or clocks differ, or a period is longer than a draw's minute, it degrades to the fourth option, and no further.

## What keeps disks from filling

The small side of a partition sees what the survivors of a disaster see, so no rule can tell them apart. The rule bounds the cost instead. Any copy may take the first half of a disk, which a tracker would fill with spare copies too.
The second half takes only a second or third copy, and only while the model still averages two of its three. With five copies placed at random, that holds down to about 42% of the donors.
So a side that is smaller never passes half of a disk, and a larger one adds less than one copy of the model there, as a tracker on that side would. The last 5% is never used.

The price is that a swarm which really loses more than that at once heals only into first halves, such as those of new donors.

A quorum of the donors seen lately was the other candidate. A new donor has seen none, names are free, and it would stop repair on the very night when half of the donors fail.

Fourth and fifth copies do not wait for absent donors, as a tracker's do for 2 to 15 minutes. Those are shorter than a night, and with no seed the spare copies are all the margin that there is.

## Why no deputies

A deputy would be a trusted donor that becomes a tracker when none answers. Repair and joining now need none. What is left is `status`, `leave` and relayed connections.
An operator who trusts a donor that far can [add it as a tracker](../docs/guide/operate.md#add-a-tracker), which also takes the root key. A deputy would differ only in being dormant, and would add a rule for when to wake, which a partition makes wrong.
And a deputy helps only the operator who thought of it in time. `leave` with no anchor is a question of [whom to trust](whom-to-trust.md), and a tracker does not answer it.

The best that a deputy could be is a second tracker that is already running. So the churn described below was run for 16 "hours" with one, and without, on two busy cores.

| | seed 11 | seed 12 |
|---|---|---|
| donors alone: fewest copies at the end of an hour; slices under three, summed over the hours; lost | 2; 39; 0 | 2; 52; 0 |
| with the second tracker | 1; 959; 0 | 0; 1,012; 3 |

The tracker did worse, and held the mean near three copies. The likely cause is that its trials of new donors, and its waits for absent ones, run on real clocks, while this churn is 180 times too fast.
So this shows that donors need no deputy to keep their copies. It does not show that a tracker is worse at a real pace. Seed 12 also ran on more crowded cores.

### With a successor

[A successor](sharing-the-operators-work.md) gives back what donors alone lack. Twelve enrolled donors held 215 slices, on the real programs, on loopback and two busy cores. The successor's donor was switched off, the operator withdrew a model and made a ban, and then `host` and two more donors were killed.

| | seed 21 | seed 22 |
|---|---|---|
| slices with two copies: at once; 200 s later, with no tracker | 14; 0 | 2; 0 |
| `--take-over`, which kept the withdrawal and the ban | 4.1 s | 3.7 s |
| the new tracker counts all ten donors, with five copies | 31 s | 31 s |
| `leave`; a newcomer's reply; the withdrawn model | 10 s; right; refused | 10 s; right; refused |

So a deputy would add only `status`, `leave` and relays between the operator's loss and the takeover.

The first such runs failed. A donor heard of a takeover only from its two stand-ins, so none of nine had after 100 s. The test of a takeover among four donors also failed, once in 20 runs. Two changes each mend that alone, on seed 21, and both stay:

| change | all nine follow within | needs |
|---|---|---|
| the command tells the donors that it remembers | 3 s of the new `host` | a catalogue under 256 KiB |
| a roll call asks a donor that has a tracker for its catalogue | 15 s | that the successor's donor meets another |

A donor that the seed had filled might remember nobody, so where there is a successor, donors ask a tracker for some peers every hour.

## The result of the roll call

The real programs ran on loopback, each in a /24 of its own, on three busy cores. There were 40 donors with room for ten copies in all, and 1,005 slices. From the moment that `host` was killed, one donor was killed every 3.3 s,
which is 15% in an "hour" of 20 s. A new one joined in its place, by an invite that a random donor had just printed, and that named only that donor. The programs' own clocks were not sped up, so their 150 s of settling is over seven such hours.

| build | hours | slices lost | fewest copies at any kill | new donors that were still empty |
|---|--:|--:|--:|---|
| old donors count only after 90 s | 6 | 17 | 0 | up to 16 |
| all count after 5 s; a new donor waits 5 s for the catalogue, and 5 s to count | 9, stopped | 0 | 1 | 3 to 5 |
| a new donor waits 1 s and 2.5 s | 48 | 0 | 1 | 2 or 3 |
| the same with [direct dials](outlasting-an-outage.md), on another seed (d901340c) | 48 | 0 | 1 | 2 or 3 |

After each long run, three newcomers with fresh invites got the right reply in 2.4 to 3.9 s, and each fetched nearly the whole model. No disk held over 134 slices, where 125 is half.
At the end of the median hour 97% of the slices had four copies or more, and at the worst 87%. The margin was thin at this speed: in both runs a slice was down to one copy.
When `host` came back after the second, it counted all 40 donors within 27 s, with four copies or more of everything.

Among five honest donors and eight liars in four networks, a lost donor's copies were back 156 s after the outage began if the liars listed every slice, 178 s if they ordered everything, and 298 s if they offered room and took nothing.
Those are single runs of `BenchmarkLyingStandIns`, sped up five times and scaled back, and 150 s of each is the settling.

A plan among 3,000 donors and 400,000 slices, with one donor in 40 gone, allocated 213 MB and took 12 s on a busy core (`BenchmarkUnledPlan`). So models are planned in groups of 50,000 slices.
A period is then 8 minutes. Nothing larger than 40 donors has run on the real programs, and NAT only as refused dials in one test.

## Wrong guesses

- **That old donors could sit out a grace while new ones repaired.** Nobody dialled the new ones, so they took themselves to be behind NAT, and waited for plans that nobody made. Now all count after 5 s, and only copying waits.
- **That a donor which will not copy yet should offer no room.** The swarm then looks nearly full, and the tracker's rule of thrift stops the new donors' spare copies. This was seen by reading, and not in a run.
- **That a draw could be among names.** Four networks with a hundred names each would win nearly every draw. A network is now drawn first.
- **That only a wrong proof need count against a donor.** A liar could hang up on each challenge that it could not answer, and stay counted by the visits that had none. An unanswered challenge now has the whole list sampled afresh, and a second counts as a lie.
- **That the period could simply grow with the names.** One network's 8,000 names would have stretched it to 17 minutes. A network now adds at most 10 s.

## Invites

Members ride behind the first tracker's addresses, where earlier programs stop reading, so a new invite works with an old program. `kestrel invite` asks each donor for its consent at that moment, which also shows that it is alive.
So consent is stored nowhere, and cannot be forged at second hand. A donor's own folder names that donor without a setting: its owner is the one who asks, is told so, and chooses whom to give the invite.
Members are not chosen by age, since a donor's word on that is free. `share` prints its link before there is any donor, and the public page asks nobody, so neither names members.
