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

The record is a file named by the manifest's hash, which holds the manifest. The name alone is enough while the library has the manifest, so a full disk or a damaged record loses nothing. The contents are enough while the library cannot be read.

## The migration

The first design noted in the chatter's folder that the migration was done. A drive of slices that was away at the upgrade would then have come back unprotected. The note now lies beside the slices, and the store asks for the record whenever it finds slices, before it can evict one.
A version that is complete only because it was imported in place does not count. It did at first, and once its file was gone, a chat with it filled a small cache with slices that could not be evicted, and failed.
The note is written last, and only if every swarm's library could be read.

## What it costs

- A chat that lacks room beside kept models fails, where it used to evict. Under a cap it fails at once. On a full disk it first waits 20 s, as before, since slices that the owner's donor has need no disk.
- A kept old version can block its successor until `rm`.
- A cached copy of a kept slice is no spare when an imported file has it too, since that file may go.
- An older build does not know the record, and evicts as before. Nor is a model that it pulls into a migrated folder kept. The folder's format was not raised for that, since it would forbid going back at all.
- The search for a victim would pass every kept slice each time, since those are usually the oldest. It moves those that it has passed to the back of the order.
