# Whose catalogue is in the operator's folder

**Decision, which stands.** The folder has only what the operator has signed or accepted. `host` never puts the swarm's catalogue there. The tracker and the seed serve and enforce what they hear from their own libraries, so chats and repair need no step after a restore, but nothing is signed until `catch-up`. The answer to a theft builds on the folder's own catalogue.

## The problem

ed313c81 let `host` take the swarm's catalogue into a restored folder, so that a restore needed no further step. A thief's changes look just the same, so three files recorded what had been taken, and `rotate-key --stolen` undid that by a merge. An outside test broke this in eight ways:

| the state | what went wrong |
|---|---|
| a kill between two of the writes | [the thief's model became genuine](bugs/killed-follow-makes-a-thiefs-model-genuine.md), or [`--stolen` refused for good](bugs/killed-catch-up-blocks-the-answer-to-a-theft.md) |
| the merge began from the thief's bytes | [padding made it too long](bugs/padded-catalogue-blocks-the-answer-to-a-theft.md), and [a cancellation stayed](bugs/stolen-keeps-the-thiefs-cancellation.md) |
| something had been signed on top | [a repeated ban was undone](bugs/stolen-undoes-what-the-operator-did-again.md), and [the thief's publisher kept his model](bugs/stolen-keeps-what-the-thiefs-publisher-published.md) |
| the files were old, or came with a backup | [his revocations stayed](bugs/late-stolen-keeps-the-thiefs-revocations.md), or [accepted changes went](bugs/stolen-goes-back-beyond-the-backup.md) |

## The options

None has a speed. Each was judged by the states that it can be in.

| option | states to get right | cost |
|---|---|---|
| mend each case | followed, half followed, signed on top, old, copied | the next round's bugs |
| follow, always refuse to sign, and keep the earlier catalogue beside it | followed, half followed, copied | |
| keep what was heard in a second file of the folder | a file that must be deleted at the right moment, and rivals | |
| **write nothing** | none: "behind" is computed from the nodes' libraries, as for a separate `tracker` and `seed` | One `catch-up` after a restore. A seed that has also lost its key waits for it. |

The libraries already were that second file. So the decision only deleted code.

## Folders of ed313c81

Such a folder counts as behind. If it has only followed, `--stolen` and `catch-up --keep mine` first give it its earlier catalogue back. The first migration did that at any command, and deleted the followed one; an outside test then lost a revocation to a dry run, in a backup where no library had it. It also let the backup win over a replacement that was signed on top. One that has signed on top counts as behind until the operator accepts the followed changes, or takes them out with `catch-up --keep mine`, together with what their publishers have published since. Signing the separated catalogue during the upgrade was rejected: the seed would announce it, and undo the operator's true changes.

## The rules beside it

- **Taking away never creates, and does not pass for success if the power may remain.** Asking for a flag at each new name while nameless invites exist was rejected, since donors from `enrol --present` are nameless for good. [Lost names are recognised by tags](bugs/unenrolled-donor-goes-on-counting-after-a-restore.md) instead.
- **A publisher is trusted with her own names only.** Bounds for each publisher do not add up, so the shared lists are bounded for all publishers together.
- **Nothing is signed that members cannot read.** Every envelope is verified before it is saved. Leaving protocol 14 behind needs consent only if such a member is online, or nobody can say: a flag in every large swarm would have broken scripts where no such member ever was. One that is away is told to upgrade when it returns.

## What a review raised, and was not built

- `catch-up` becomes a reflex, and then accepts a thief's changes. Nothing can tell those from the operator's. It does refuse a catalogue that leaves no room for the answer to a theft.
- `--stolen` in an old backup could keep the swarm's unenrolments, as it does [its removals of seeds and publishers](bugs/stolen-in-a-backup-lists-a-removed-seed.md). But a thief who unenrols everybody makes every stranger count, so it keeps none, and says what to check.
- A backup cannot outbid a takeover that lies more than one appointment ahead, unless the server has heard of it.

## The walk

`TestNobodyGainsAPowerByARestoreATheftOrATakeover` draws changes, publishers' requests, restores, thefts and takeovers on real folders, with no network. It passed 24 seeds of 130 steps, and found nothing. It does not run `host`.
