# Staged releases

**Decision.** A staged model is an entry in a second list of the signed catalogue, `staged`. Seeds, trackers and donors treat both lists as listed, and a chatter drops the second as it reads the catalogue, unless it [preloads](preloading.md).
Staged copies are placed like any new model's, except while a released slice is short of copies. This stands.

**Problem.** A crowd that rushes a new model waits for one seed, and for donors that spend their links on fetching. The guide said to announce a model only when it has three copies, but a replacement is offered the moment that it is published.

## Where the state lives

| option | why, or why not |
|---|---|
| a flag on an entry in `models` | 9144a3cb ignores the flag and offers the model. It also refuses two entries of one name |
| tell only the trackers | a donor takes slices that no signed catalogue lists for obsolete |
| a second list, filtered wherever a chatter looks | some fifteen places ask whether a version is listed. A retired version that is staged again would have been live in each that we missed |
| **a second list, which a chatter's library never has** | no code of the chatter changed, and a new chatter behaves as an old one does |

`release --when-ready` waits in the foreground, and then signs. A tracker has no key, and a signed "release when ready" would let a lying tracker choose the moment. The command is bound to one manifest, so it never releases a version that was staged meanwhile.
A release goes out while the seed is down if donors have every slice. Otherwise it waits for the seed as a replacement does, and stays staged in the interim catalogue.

**Joining two branches.** Staged entries are merged by name, and the swarm's side wins a conflict. A version that either side has released is staged no longer, also if that side has withdrawn it since.
To release or cancel one version leaves another that the other side has staged. `TestJoiningBranchesThatHaveStagedModels` has twelve cases.

## What 9144a3cb does

We ran its program in a swarm with a new tracker and seed. Its chatter lists and runs the released version, and gets the new one after the release. Its `status` omits the staged model. Its operator's commands refuse to sign, and say to upgrade.

**A wrong guess.** We expected its donor just to ignore the staged model. But a donor that lacks any manifest of the tracker's takes no orders, so old donors stopped repairing the released model: 1 slice of 34 in 45 s.
`State` now names staged models apart, and a donor says whether it knows them all. The same repair then ended within 25 s. This also keeps a missing staged manifest from holding up a new donor's repairs.

## Yielding to repair

While a released slice waits for an order, staged ones get none. While one is being copied, staged copies go as extras. If a released slice has no other room, a staged copy is evicted, on the proof of an anchor alone.
A storm showed that "no donor will take it" is not "no room": a donor with 17 MB free, kept for needier slices, lost staged copies. The planner now passes such a donor over, and a donor refuses unless a released slice that it lacks would not fit.
A slice that a released version also has never yields.

The first rules spared more staged copies than that, and so stopped repairs for good. We staged a version on six nearly full donors of the real program, and killed two of them. These are the released model's slices, of 190, that were short of three copies 110 s later:

| case | why no staged copy yielded | slices short |
|---|---|--:|
| The seed died too, and donors were trusted | The planner wanted an origin, although a trusted donor is an anchor too | 88 |
| Two staged models shared their experts | The planner spared every slice that was listed twice | 109 |
| The staged version corrected an earlier staged one | The donor spared every slice that a retired version also had | 123 |
| The previous version was staged, to go back to it | The same | 143, of which 29 had one copy |

All four now end with none short. Sparing retired versions dated from when a donor with room would also delete a staged copy. By now it only kept copies that would have made way had they not been staged.
Staged copies still keep their room on a mirror, and where no anchor is in reach.

At first staged copies were always extras. That needed one rule fewer, but made them slower for no gain in a swarm with nothing to repair: the second copy of `real-launch` came at 1,122 s, against 720 s.

## What it gains

These are simulated, once each: `kestrel-lab sim SCENARIO --no-profile --seed N --staged SECONDS`.

| scenario, seed | staged for | fewest copies at the release | p99 excess, unstaged / staged | mean excess |
|---|--:|--:|--:|--:|
| `real-launch`, 11 | 900 s | 2 | 220.2 / 195.5 s | 121.2 / 107.0 s |
| `real-launch`, 12 | 900 s | 3 | 257.5 / 249.0 s | 133.1 / 123.2 s |
| `launch-small`, 2 | 600 s | 0, since the seed needs 690 s | 17.1 / 15.2 s | 6.9 / 6.0 s |

The lab agrees. At b3648076, on seed 161, `real-launch` had a p99 excess of 157.8 s unstaged and 149.3 s after 900 s of staging, with means of 82.2 and 74.0 s.

We had hoped for more than half. But at its peak `real-launch` uses over 90% of every kind of uplink, staged or not, and staging adds no upload. It saves only what donors would have fetched meanwhile.

**Left over.** In `real-launch` every slice has left the seed after 184 s, but the third copy takes 854 s or more, where the links would allow about 310 s. Meanwhile the donors use a sixth of their upload, and the seed a fifteenth of its own.
We suspect that first copies land on slow uplinks, since no donor has measured its own yet, and that the idle seed is not asked for a slice that a donor has.
[The causes were others](passing-on.md), and three copies now take about 210 s.
