# The promises, checked from outside after the redesigns

**Where it stands.** No run had a wrong reply, or saw a last copy deleted. Several missed a bound on time, and one of those showed a bug in repair, which a2e28846 fixes.
The long checks ran on 7387e2b8, whose product differs from a2e28846's only by that fix. **They have not run since,** so this version is not called 0.1.0.

**Problem.** Since 9144a3cb the scheduler, the transport, the owner of deletions and the engine's turns have all been redesigned. Their own tests share their authors' assumptions.

## The first storm

Each is one storm of `make check`, on six cores of a machine whose other cores were busy. It begins on 9144a3cb, and the counts are from after the upgrades. Each ran once.

| seed | commit | whom the operator trusts | right turns | faults | three copies again, of 30 s | promises |
|---|---|---|--:|--:|--:|---|
| 270403 | f80c34c0 | nobody | 62,377 | 1,394 | 11.5 s | kept |
| 270411 | 7387e2b8 | nobody | 63,346 | 1,006 | **over 60 s** | **4 and 5 were broken** |
| 270412 | 7387e2b8 | the enrolled | 59,909 | 1,080 | 16.4 s | kept |
| 270413 | 7387e2b8 | everyone | 59,537 | 1,037 | 17.9 s | kept |
| 270414 | 7387e2b8 | the enrolled | 60,310 | 969 | 13.9 s | kept |

### Orders that have lost their source

In 270411 five donors and the seed died. A minute later 138 slices still had two copies, with 8 MB free, and nothing was moving. One donor held none of the short slices that were listed, so it had the room.
We first took this for [the known want of room](bugs/untrusted-surplus-blocks-repair.md). But the trackers had exactly nine orders out, and exactly nine slices with no source.

A donor's orders took up its slots, and an overdue one stopped all further orders, even if no live peer had that slice. So a donor that was fetching from the dead was out of use until its fetches gave up.
Such orders now keep their room, but hold no slot and make nobody late. `TestOrdersThatHaveLostTheirSourceHoldUpNoOtherRepair` fails without that, both before and after the orders are overdue.
The record does not say who had the nine orders, so it is an inference that this was the storm's cause.

### A banned chatter that seemed to keep a tracker

In the same storm, a chatter's `/metrics` did not show it with no tracker within 15 s of its ban. Its log has both trackers' refusals within 0.5 s, and its next reply says that none could confirm the version.
So the ban held, and the count or its reading was wrong. **The cause is not known.** The other four storms took at most 0.1 s.

Two short storms in which nobody was trusted also broke promise 4, both with seed 3. One had no room after the caps were halved, and the other is [on that bug's page](bugs/untrusted-surplus-blocks-repair.md).

## The second storm

    storm.py SEED 100 --staged --mirror --lan --contexts --move

| seed | commit | checks | breaches |
|---|---|--:|---|
| 280131, without the last two flags | b3648076 | 67,066 | none |
| 280132, `--default`, 120 s | a43c24b7 | 66,650 | A right turn took 23 s against 14, and why is not known. 98 more were the checker's mistake about a thief's seed (125000ef). |
| 280133 | 637709e3 | 85,839 | Two right turns took 15 and 17 s, on a version that was replaced before any donor had all of it. One story was too short to be saved, which was the storm's fault. |
| 280134 | 637709e3 | 86,947 | A right turn took 15.4 s, and why is not known. |
| 280141 | 7387e2b8 | 60,777 | The checker wanted a thief's version to answer offline by the bare name, which promise B10 forbids. |
| 280142, `--default` | 7387e2b8 | 105,176 | It wanted the same of a replaced version. And an intact file was deleted after 2 s of read errors, while four donors and the seed had the slice. Promise C24 allows that on an anchor's proof, but no log shows the proof. |
| 280143, `--everyone --tight` | 7387e2b8 | 129,622 | An interrupted `export --move` was refused on its second try, since its model had been replaced. Nothing was overwritten. |

The checker still makes its mistake about bare names. c6ed4b4e took the bound of 14 s off turns whose version was replaced. That was less strict, and ed689435 put it back.

## `make hostile`

Both runs are of 7387e2b8. [The fix for referrals](referred-to-liars.md) held in both: at a launch, "claim to be late" gave 0.70 and 0.73, against limits of 0.96 and 1.44.

| cores | result |
|---|---|
| three, beside four storms | **Missed one bar.** In a settled swarm, "leave frames unfinished" slowed one chat 2.53 times, against 1.5. The other three chats took their usual time. |
| eight, as the target asks | Met every bar, with 1.34 for that attack. |

We suspect the busy machine, since the first chats of two other trials were slow too, but did not show it. The second run was the only repeat.

## The other checks

| check | commit | result |
|---|---|---|
| `make outside`, before most of its scripts were deleted, on overloaded cores | b3648076 | 339 of 345 fixed bugs stayed fixed. Two scripts showed [a new bug](bugs/last-donated-copies-go-before-spare-ones.md), and two failed in their set-ups. One missed a bound that 9144a3cb missed too. One used protocol 8, and was not diagnosed. |
| `make outside` | 53193f61 | 28 of 29 held. `pull-misses-failed-sync` could not tell, since each of its four pulls rightly failed too early. The two scripts of the new bug held by chance. |

Trying to make the newest rules lose a copy found no loss, but three ways to stall a repair. [Staged copies that kept their room](staged-releases.md) are fixed.
[Copies pinned by a mirror](bugs/mirrors-pin-spare-copies.md) and [a reserve spent after a restart](bugs/restarted-tracker-spends-the-reserve.md) are open.
