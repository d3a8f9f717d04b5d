# Mirrors, and files that people already have

**Decision.** A mirror fetches its models by itself, and a tracker counts the copies as it would any. A donor links its owner's imported files after checking them itself. A scan recognises a model by the hashes of a few experts. This stands.

**Problem.** Trackers spread copies thinly, and where nobody is trusted they fill only half of a disk, so nobody could choose to keep a whole model. And a donor downloaded again what its owner had imported.
We chose among the options below by reasoning, and have timed none of them.

## Mirrors

| option | why, or why not |
|---|---|
| the tracker orders everything for a mirror | it needs a new message, and a special case in every rule of placement. Anybody could then claim the planner's time |
| the mirror announces its fetches, as it does orders | trackers count those as copies on their way, so a repair would wait behind the lowest priority |
| **the mirror fetches quietly, as extras** | no tracker changes. It asks the origin, two slices at a time, only when no donor has any of 256 that it lacks, so it does not crowd the origin's window |

A mirror of one model offers the trackers only the room that it will not need, or they would fill it with other models. A replaced version makes way for the new one on an anchor's proof, as it does for an order.
Other models' slices do not make way, so a mirror that is short of room says so in its log.

## Imported files

Imports belong to the chatter's store. Sharing its lists as they are would have been shortest, but a chatter goes on using a file that has changed, and finds damage when it reads. That is wrong for a copy on which others delete theirs.
So the donor reads and syncs each slice, and keeps a list of its own for as long as it runs. A file that changes loses every link within 5 s, and is read again once it has settled. An order for such a slice waits for that reading, so nothing is downloaded twice.
A private chatter's imports are left alone, as its cache is.

## Scanning

Names say nothing: Ollama names files by their hash, and fine-tunes have one size. To import every file of about the right size would read hundreds of gigabytes in vain.
An expert's hash depends on neither the header nor the split, so the scan cuts eight from each candidate, and looks for them in the manifest. It misses a file whose layers have their tensors in another order, which `import MODEL FILE` still takes.

## A mirror's room and repairs

A mirror offers repairs the room of slices that nobody can send, and does not get it back. We looked for a way to keep both promises, and there is none. If a repair has no other room, either it waits for a source that may never return, or it takes that room.
Once the source is back, the mirror could be completed only by taking the repaired slices below three copies again. The repair comes first, and the mirror's log says how much disk it lacks.

## A mirror waits for its trial

A newcomer that has every slice can be given no trial, and counts only after ten minutes. A mirror of a small catalogue often got there first: 20 of 24 that mirrored 13 slices were still on probation 12 s after they had filled.
It was found through a script whose set-up had timed out, `donors-of-one-network-forced-together-lose-slices`. Six mirrors that all start full hang that in the same way, but 150 ordinary runs of it did not, so this is only its likeliest cause.

A mirror of every model now fetches nothing by itself until it has a voucher, or for a minute. All of 12 then counted in time.
A mirror of only some models does not wait. It can still be tried with another model's slice, or, if it has kept all of its room, with one of its own, which it must first have.

**A donor that lacked just one slice** could end up in the same state. Progress on probation belongs to the session, so if that moved from TCP to UDP during the trial, the donor started again with every slice.
The set-up of `proofs-jam-the-seeds-disk` stuck in two of four runs on a busy machine, and the one that was examined had this cause. A tracker now remembers whom it has given a trial, and tries such a donor again on a slice that it has.
That gives a liar nothing, since it could have claimed the slice in its first session. To hand the old session's progress to the new one would not do: the old one may end first, and its order may still be under way.
