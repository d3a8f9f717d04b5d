# A donor who chats keeps each slice once

**Decision, which stands.** The donor's and the chatter's stores stay apart, and share a slice's file by a hard link. Each looks in the other's folder before it fetches.

## The problem

[Two nodes in one process](one-folder-two-nodes.md) keep a chat from ever evicting a donated copy, but they stored a slice twice. Only a chat's own reads looked in the donor's store.
A donor that held a whole model of 53 MB, and pulled it for its owner, downloaded 13 MB again, or all of it if the seed was the only other source. It then had 106 MB on its disk.
The other direction was not covered at all: a chatter that became a donor downloaded what its cache had.

## The options

These were weighed by reasoning, and only the last was built.

| option | against it |
|---|---|
| The chatter reads the donor's store in place | The donor may be told to drop a slice in the middle of a chat, or its owner may leave. A pulled model would then stop working offline, which breaks a promise. |
| One store, with a count of owners for each slice | Every report, audit and eviction must ask whose a slice is. One mistake deletes a donated copy. |
| Link all of the donor's slices when the chatter starts | The chatter would offer them to the swarm a second time over the same uplink, `rm` could never finish, and `leave` would give nothing back. |
| Clone the file's blocks | ext4 and NTFS cannot. |
| **A hard link, made when the slice would have been fetched** | exFAT has none, and gets a copy. One bad sector spoils both names, and each store then fetches the slice again. |

The file system does the counting of owners, and does it safely across a crash. A finished file is never written again, and a store removes only its own names.

## What needed care

- **The link gets its final name at once.** Linking it as `.part` and using the usual commit looked simpler. But `Begin` truncates a `.part` file, which after a crash would have emptied the donor's copy.
- **Every byte is checked first.** Otherwise a donor would report a copy that it has not verified, and a chat would link the same rotten file until it gave up.
- **A private cache is left alone.** A donor that carried out some orders without a download would tell a tracker which slices its owner's chats had used.
- **Evicting a shared file frees no disk.** The store measures the disk again after it has evicted one, or it would eat into the headroom.
- **Duplicates still arise** when both nodes fetch a slice at once, and old folders have them. The chatter replaces its own file, never the donor's.

## The result

In `TestADonorsOwnerPullsWithoutDownloadingOrStoringAnything`, all 194 slices are one file each, and the pull succeeds with no other holder in the swarm and the donor stopped.
The donor of 53 MB above, pulling in a network namespace of its own, now receives under 1 MB. A slice that a node fetches on a neighbour's wish may still be downloaded a second time.
