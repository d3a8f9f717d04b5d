# The promises, checked from outside after e4034fa7

**Decision.** The new mechanisms stay. No run had a wrong reply, lost a copy, or showed that a private machine shared. The trials found four faults, all in the operator's new powers, and those are fixed.
The runs were short, and shared six cores of a busy machine, so they say little about bounds on time. The long check, of 200,000 turns, has not run.

## The storms

Each began on 56a64e4b, and was upgraded node by node. Users paused for 1 to 1.5 s between turns. The counts include the upgrade.

| storm | commit | right turns, faults | result |
|---|---|---|---|
| `make check`'s, seed 8111, no donor trusted; asked for 1,200 turns and 200 faults | 7d1f4cc4 | 18,072, 663 | Passed, in 19 minutes. The last repair took 11 s of 30. Three `leave`s refused while no anchor was up, as they must. |
| seed 8112, enrolled, not thorough; 1,000 and 150 | 8e0b7586 | 8,309, 545 | Passed, in 10 minutes. The last repair took 14 s of 30. |
| seed 8115, no donor trusted, not thorough; 12 donors, 10 chatters; 800 and 120 | acbc9f4d | 6,986, 433 | Passed, in 11 minutes. The last repair took 11 s of 30. |

## What the product got wrong

All four showed on 7d1f4cc4. We repeated the first three trials after their fixes, and they held.

- **A revoked publisher could replace a model for everybody (8d4c7b54).** A host that was restored from before the revocation signed for her before any donor was back. That forked the folder, and `catch-up` then gave her version to the swarm.
  The guide tells the operator to wait before making changes, but nobody had told the code that signs for others.
- **The answer to a theft undid the operator's own ban and withdrawal (4dc145e5).** `host` followed a thief's change, the operator made two, and after a second restore `host` followed again. Everything between the first and the last counted as the thief's.
- **`catch-up` hid changes within a batch of invites (8d4c7b54).** It showed no revocation, and showed an unenrolment as a new invite. So an operator could have accepted a thief's change without seeing it.
- **`successor --remove` succeeded in silence after a takeover (8d4c7b54).** Donors that have followed the successor ask only that one's tracker, and none of three had heard after 45 s. The command now prints the invite with which they must join again. They still do not return by themselves.

## The trials

These used real programs on loopback, on 7d1f4cc4 unless another commit is named. Each ran once.

| promise | trial | result |
|---|---|---|
| `--stolen` undoes what `host` has followed (G15) | A thief replaces a model and lifts a ban. The host is restored, follows and is killed, and the operator bans and withdraws. | The thief's changes went, and the operator's stayed. Two earlier tries were void, since the thief ran no host. |
| a publisher has only its names | Other names, another case, `withdraw`, `release`, and both kinds of revocation. | All refused. |
| a publisher is no anchor | Donors shrink or leave beside it, unenrolled and (723093cb) enrolled. | They kept every slice of its model. |
| enrolments beyond 256 | 400 invites, one of them on two machines; an unenrolment, a revocation, and a restore. | Copies counted 3, 2 and 1, and still 1 after the restore. |
| a successor keeps bans | A takeover with the newest catalogue, and three with one that lacks a ban and a withdrawal. | No donor lost either. See below. |
| old folders, and a mixed swarm | `old-folders-and-mixed-swarm.py 56a64e4b mixed` | 190 mixed chats were right. The other part **failed**, as it waited for a restored server to stay behind. It now waits for that to follow, and its 29 checks held. |
| no copy is lost in shedding (A13) | Three enrolled mirrors and no seed. A third of one disk rots while it is off, with its times kept. The others restart with an eighth of the room, and then it gets half, among kills and pauses. | The export was identical, with 1,290 slices and (723093cb) with 18,010, which are shed in parts. |
| the advice to discard | Of three old files one is overwritten, and two change outside the sample. Donors are full, and are killed in turn. | It named all three, and nothing was lost. |
| a key out of reach | The folder that a donor's key points to goes away for two starts. | The donor kept its slices, and got its id back. |
| a staged version never answers (G24) | Eight ways to name one: staged, cancelled, after a withdrawal, a theft and a release, offline, by the API, and with no catalogue. | None answered. |
| a preload evicts nothing | Three models, room for one, and two kills. | It fetched one, and evicted nothing. |
| no sharing in private (H19) | The flag, the variable, the setting, and private slices from before. | Nothing shared. `config private true` fails, and says so, if the sharing process is frozen. |
| replies are the full file's | Three users at once, with edited histories, among rot that keeps files' times, kills and pauses. Texts and log probabilities are compared with `serve --file`'s in another order, and 12 a run with `run --file`'s. | All equal: 737 on fledgling, and on 723093cb 983 with a cache below its size, and 25 on Granite. The last turn repeated offline. |
| pictures | Two pictures and four turns, with every file damaged and a kill between. | Equal to `serve --file`'s, and offline to `run --file`'s. |

**A successor whose catalogue is stale starts a fork.** `--take-over` asks no tracker, even one that is up. Donors rightly refuse the result, but newcomers got a withdrawn model, with a note that no tracker had confirmed it.
`catch-up` found nothing to do until a donor joined with the new invite, and then it mended the swarm. `--take-over` now asks the swarm first. If nobody answers, it still begins from what the machine has.

**Of the scripts of fixed bugs, `disk/large-donor-memory` failed,** at 74da0bc8 on 13 cores. The donor crashed under its limit of 200 MB, which it had kept to on two cores. We suspect memory that grows with the threads, and have not looked.

**Not checked:** a GPU; a catalogue of thousands of models; a publisher with a changed program; a real drive without permissions; and punching through symmetric NAT. The scheduler and the transport had only the storms' general checks.
