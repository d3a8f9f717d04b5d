# When a deletion frees nothing

**Decision (stands).** A store deletes for the sake of its disk only files that it expects to free room, and then checks that they did. One `meter`, in `store/meter.go`, does that for caches and donors.

1. A file that has another hard link, or whose extents are shared, frees nothing, and is not deleted for the disk.
2. On btrfs, near the headroom, the store syncs the file system after its own deletions and writes, before it believes the free space. It holds no lock meanwhile.
3. Below the headroom, each deletion is measured. Once 256 MB have gone with nothing to show, the disk gets 10 s. If the room has not come by then, nothing counts as freeable for an hour, or until it comes.

## The problem

The store assumed that a deleted file gave its size back at once. [Under a snapshot](bugs/snapshot-makes-eviction-empty-the-cache.md) it gives nothing, and [btrfs](bugs/donor-on-btrfs-deletes-and-refetches.md) shows it up to 30 s late. Either way the same shortfall was deleted again and again.

## Options

| option | |
|---|---|
| count deleted bytes as room that is coming | Under a snapshot it never comes, so the store would fill the headroom. Nor can one tell when it has come, since other programs write too. Such credit is given only between a deletion and the sync that follows it. |
| delete, measure, and fail at the first miss | The oldest files are the likeliest to be in a snapshot, so a cache would fail although newer files could go. Another program's write at that moment would fail a chat too. |
| only look at links and extents | ZFS, APFS and network disks show neither. |
| **look first, and measure as a backstop** | What can be seen costs nothing, and what cannot costs at most 256 MB an hour. |
