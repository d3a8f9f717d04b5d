# A donor's copies count as they are checked

**Decision, which stands.** A donor that starts verifies its slices in batches of 128 MiB, and each batch counts at once. It begins with the slices that the fewest others hold.
Trackers name it as a source of the rest, but do not count them.

## The problem

A donor counted only once it had read its whole disk. By calculation that is 36 minutes for 320 GB on a hard disk, during which the swarm repairs copies that are not lost.

## Options

| option | outcome |
|---|---|
| Count the files unread | Breaks the promise that only a verified copy counts |
| Report only the checked slices | Needs no change of protocol. But after a power cut in which all holders restart, chats would find no source for half an hour |
| **Report the others as unchecked** | Chosen. The index lists such a donor among the slice's chatters, which are already sources and not copies, so placement needs no change |

Only the last was built. The donor takes orders from its first batch on, and checks at once any ordered slice that it has. At first it followed no tracker until the end, which [for 4 TB was nine hours](large-donors.md).
The first batch is in no order, since waiting for a tracker that is catching up would hold up both.

## What it gains

One donor with 514 slices, 1.0 GB, was restarted under `strace`, which delayed each read by 15 ms. Each build ran once, on a busy machine.

| | first slice counts | half count | all count |
|---|---|---|---|
| before | 54 s | 54 s | 54 s |
| after | 8 s | 31 s | 59 s |

The order was not measured by itself. `TestEachSliceCountsOnceItIsCheckedAndTheRarestFirst` checks it.

## What remains

The unchecked slices are still repaired elsewhere if they are below three copies. A donor that is leaving no longer waits for another's check of a slice, and a tracker of protocol 9 does not name a donor for its unchecked slices.
