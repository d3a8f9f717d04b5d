# A model that its owner has saved is kept until `rm`

**Decision, which stands.** `pull --all`, `pull --background` and `import --copy` record their version as kept, before they store its first slice. Package `retain` then gives no permit for any slice of that version, unless the caller says that the owner is giving that version up, as `rm` and `export --move` do.

**The problem.** A cache evicted by last use alone, so [a chat with another model destroyed the only copy of a saved one](bugs/another-chat-evicts-the-only-copy-of-a-saved-model.md).

## What to keep

| option | verdict |
|---|---|
| spare withdrawn versions only | The eviction can come before the withdrawal. |
| spare every complete version | It infers a wish. Chats, exports and the automatic fill complete models too, and the cache would stop being one. Only the migration does this, since older folders have no better evidence. |
| pass `Need.Spared` with each fetch, as guests' chats do | Each caller that makes room would have to remember it: a fetch, a trim, a link from the donor, an engine that saves a slice again, an export. |
| **a list of versions in `retain.Cache`** | All four kinds of permit see it. |

## When to record it

| option | verdict |
|---|---|
| after the last slice | A kill in between leaves a complete model unprotected, and a chat can evict slices between the last check and the record. |
| **before the first slice** | An interrupted or cancelled pull stays kept, and `list` says so. It takes only the room of the slices that are there. A pull that is refused, and a copy of a file that matches nothing, record nothing. |

## What kept means

A kept version's bytes are in files of the store. A slice that is only linked from a user's file [goes with that file](bugs/kept-model-goes-with-an-imported-file.md), so a pull copies it.

| if the copy does not fit | verdict |
|---|---|
| fail | `pull --all` is how a user completes a damaged import of a model that is larger than the cache. |
| record nothing | The slices that the file lacks could be evicted. |
| **record the version if it has such slices, and do not show it as kept** | What the machine owns is protected, and nothing says that the file may go. |

A kept file that reads wrong is [set aside](bugs/passing-misread-deletes-a-kept-model.md), and not deleted.

## The record

Each version has two files, named by its manifest's hash: one beside the slices, and one in the data folder. Either is enough, and each start mends the other. The name alone is enough while the library has the manifest, so a full disk loses nothing.

| where | verdict |
|---|---|
| only in the data folder | This was the first design. [A restore forgot it](bugs/restored-folder-lets-a-chat-evict-a-kept-model.md), while the slices lived on. |
| only beside the slices | Any file of a store may be lost, and a drive that is away would seem to keep nothing. |
| **both** | A stale copy errs towards keeping. |

A file holds the manifest and a signed catalogue that lists it, from which [a lost library](bugs/lost-library-strands-a-kept-model.md) takes the version back. The bare manifest would let whoever can write to the drive plant a model.
The library also takes that catalogue if it is newer, or `rm --withdrawn` would take a listed model for a withdrawn one while offline. It does not take one that conflicts with its own, which would bring back a fork that has ended. A disowned version's files lose their catalogue, so that a restore cannot revive it.

## The migration

The first design noted in the chatter's folder that the migration was done. A drive of slices that was away at the upgrade would then have come back unprotected. The note now lies beside the slices, and the store asks for the record whenever it finds slices, before it can evict one.
A version that is complete only because it was imported in place does not count. It did at first, and once its file was gone, a chat with it filled a small cache with slices that could not be evicted, and failed.
The note is written last, and only if every swarm's library could be read.

## What it costs

- A chat that lacks room beside kept models fails, where it used to evict. Under a cap it fails at once. On a full disk it first waits 20 s, as before, since slices that the owner's donor has need no disk.
- A kept old version can block its successor until `rm`.
- A cached copy of a kept slice is no spare when an imported file has it too, since that file may go.
- Older builds refuse the folder, whose format is 3. It was first left at 2, so that users could go back, and [one chat then evicted a kept model](bugs/last-release-evicts-a-kept-model.md).
- The search for a victim would pass every kept slice each time, since those are usually the oldest. It moves those that it has passed to the back of the order.
