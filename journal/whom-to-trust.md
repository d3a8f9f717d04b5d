# Whose word may delete a copy

**Decision, which stands:** no donated copy is deleted without a fresh proof from an anchor, unless the owner or the operator forces that. An anchor is a seed's synced file, a donor that the operator trusts,
or the model's web server. And until the operator says whom to trust, no copy of a listed model is evicted or moved, so repair then needs free room.
`kestrel enrol NAME` and `kestrel enrol --everyone` make donors anchors, and turn eviction on.

## The problem

We wanted two things of a swarm in which nobody is enrolled. Strangers' word should never delete a real copy, and repair should find room wherever a spare copy could make way.

## No rule gives both

Take a swarm of honest donors with full disks, in which slice X has four copies and slice Y has two. To repair Y, some donor D must delete X, or another slice like it.

Now take the same swarm, but let the other three holders of X be names of a stranger, who stores nothing and gets each proof from D or from the seed just before it is asked for.
The stranger can also keep the slice until D has deleted its own. Either way every message, and the time at which it comes, can be the same in both swarms.
So any tracker and any donor do the same in both. If D deletes X in the first swarm, it deletes the only real copy in the second. If it keeps X in the second, Y stays at two copies in the first.

Nor can placement keep out of that state. A donor that is restarted looks dead until it is back, so its slices must be copied again, and each then has four copies. Enough restarts fill any disk.

So one of the two aims has to go. A repair that waits loses nothing, shows in `status`, and ends with one command or one more donor. A deletion on a stranger's word is silent, and can be for good.

## The options

| option | why not |
|---|---|
| evict on any three donors' word, as 0c4d4d6 did | twelve names [took real copies down to one](bugs/1.8-strangers-have-copies-evicted.md) |
| evict on the word of donors that had the slice first | it was built, and patched twice; a stranger who came first, left and returned still had [the only real copy deleted](bugs/returning-stranger-undoes-a-third-copy.md), and [some repairs still stuck](bugs/big-donor-pins-fourth-copies.md) |
| ask for the seed's proof too | that keeps the seed's copy, and not three; and repair matters most when the seed is gone |
| count only enrolled donors from the start | no copy would count in a new swarm, nor in any that was upgraded, since their donors have the public invite; repair would stop altogether, and not just on full disks |
| trust every named invite | the link that `share` prints is one, and it is passed around; the operator can enrol any invite that is not |
| make no copy beyond the third | restarts make them anyway; and when a fifth of the donors die at once, one slice in 125 would have no copy left |
| **evict nothing, and spend room with care** | chosen |

## Spending room with care

[These rules](../internal/tracker/placement/thrift.go) apply only where nobody is trusted.

- A spare copy must leave half of its disk free.
- None is made while the donors together lack the room for one more copy of everything.
- The last room is [booked for the copies that need it](room-without-trust.md).

In 6,000 drawn swarms that were left with room for 3.14 copies, every repair then fitted. Before, 24 of 300 did not.

## Keeping out of that state, and leaving it

A new model leaves the last 5% of each disk to repairs, once another model has had its copies. A first model may use it, since there is nothing yet to keep it for.
`publish` estimates beforehand whether three copies fit, and `status` asks for trust once under a third of the room is free.

Enrolling used to need a new invite and a restart for each donor. `kestrel enrol --present` lists the donors' ids instead. A field of its own in the catalogue would have needed new rules for merging,
theft and revocation. So each donor goes into the same lists as an invite. At first its id did, which was a mistake: the donor has that key's private half, and could make an invite of it that
still worked once its own was revoked. Now a hash of the id is listed, with which nobody can sign (`TestAVouchedDonorsOwnKeyIsNoInvite`).
The operator can vouch for a stranger in this way, so the command takes ids and networks, and prints whom it enrolled.

## Every deletion needs an anchor

The argument above was first applied only to evictions. An owner's `leave` or lower cap, and a retired version that made way, still took any donor's proof,
so [a stranger could take](bugs/stranger-witnesses-an-owners-deletion.md) [the last copy](bugs/stranger-witnesses-a-retired-models-deletion.md). We thought that no fix was possible.
But the argument shows only that a disk cannot be freed *while no trusted holder is in reach*. Most of the time one is.

| option | result |
|---|---|
| any donor's proof, as in 9144a3cb | in the two bugs' tests, 11 of 11 slices and 8 of 21 were left only with a stranger |
| no witness for a retired version where nobody is trusted | repair and new models waited for the week: 1 of 110 slices still had two copies after 70 s |
| only a seed's proof | no owner could ever leave a model that has only a web server, and a seed forgot a version once it was retired |
| **a seed, a trusted donor or the web origin, for retired versions too** | chosen |

This narrows the owner's right to the disk, on purpose. With no anchor in reach, the owner must say `--force`.

[One package](../internal/store/retain/judge.go) judges every deletion, at the moment of the unlink and against the catalogue of that moment. These paths lead to it:

| path | what it needs |
|---|---|
| eviction | three witnesses of higher rank. Under a catalogue of 0c4d4d6 or older they are no anchors, so it needs an origin too |
| `leave` | the hand-over, and then an anchor |
| a lower cap, or too little headroom | an anchor |
| a retired version that makes way, or a slice whose manifest is lost | an anchor |
| a file that has failed its check | an anchor, unless a sound copy replaces it |
| `--force`, `--delete-replaced`, `discard`, the end of the week | nothing |

### A seed and a retired version

The operator's folder drops a retired version's chunk hashes and paths, so the seed keeps its own record of the manifest and the paths. It needs no chunk hashes, since a witness reads the whole slice anyway.
It opens the file by name for each proof. Keeping the version open, as a listed one is, would have been less code, but a deleted file would then have kept its disk.

The seed proves such a version and does not upload it, so a conversation that began with it still needs a donor's copy. Last donated copies therefore go last.
The first try ordered them by the tracker's list of former holders. That was wrong, because a tracker fills that list with guesses: of 24 slices that a lower cap took, 14 were the only donated copy, beside 72 spare ones.
Now a donor asks the others what they keep, and it took none. It begins with the slices that a donor of higher rank keeps, so that donors who all need room take different ones.

### The web origin

A web server cannot prove a slice except by sending it, so a `leave` costs a download of all that is deleted. A seed or a trusted donor is preferred.
The first try asked again in each round for slices that had come wrong, and ended a round at the first of them. A cap took 76 s on a model of 1.5 MB, and a changed file would have been downloaded for ever.
Now a wrong slice is not asked for during ten minutes, and a server that sends nothing right is left alone for a time that doubles.

### Handing on under a lowered cap

`leave` has always handed its copies on first. A lowered cap just deleted, and left the rest to repair. If it must wait, its owner may force it at any moment, so the copies should be made meanwhile.
Calling the donor *leaving* would have needed no new code, but would have copied all of its slices to free a few, and where nobody is trusted no surplus is ever taken back.
So it stops reporting just those slices that are to go and that have exactly two other donors. With fewer, the tracker is already at work, and the donor may be needed as a source.

### The seed's limit

By default every deletion now waits for the seed, which read 20 MB or ten slices a second for one network. That is 42 minutes for 50 GB. It now reads 512 MB or 128 slices.
One donor left a swarm of one seed, on loopback, on four cores of a busy machine. Each run was cut off after 120 s.

| `leave`, two runs each | 9144a3cb | now |
|---|---|---|
| 642 slices of 2.5 MB | 80 s, 81 s | 4 s, 5 s |
| 6,200 slices of 20 kB | 1,683 and 1,668 deleted in 120 s | all in 46 s, 44 s |

The first fits the 4 GB that a seed reads at once. The second shows the steady limit, at which 50 GB in slices of 2.5 MB would take under three minutes, if the disk keeps up.

The limit is also what a stranger can use up: 3 Mbit/s of the seed's uplink from one network, and much of a disk's speed. So a seed's proofs now count against its `max-upload`.
We thought of a high limit only while the seed is idle, but a seed is busiest just after a replacement, when donors need the old version's room.

## What is left

- [Repair, or a new model, can wait for room beside spare copies](bugs/untrusted-surplus-blocks-repair.md). `status` then says how much disk is lacking, and that saying whom to trust would help.
- Strangers are still counted, so fewer real copies may be made.
- Where nobody is trusted and the seed is away, a retired version's room is no room for repair until `discard`.
- An anchor's copy may be the only one that is left. An operator who deletes a retired version's file may delete its last copy.
- A donor of 9144a3cb or older still deletes on any donor's word.
- [Donors keep the rule on evictions too](bugs/lying-tracker-evicts-last-copies.md), but not under a catalogue that 0c4d4d6 or older has signed, since [that stopped repair](bugs/upgraded-donors-stop-repair.md) in the middle of an upgrade. That exemption [has since gone](dropping-old-protocols.md).
