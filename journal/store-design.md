# The store: one self-checking file a slice

**Decision.** The store keeps each slice in one file, together with its chunks' hashes, and needs no database. This stands.

**The problem.** The largest scenario moves 100,000 chunks a second into 900,000 files, which leaves about 200 µs of CPU a chunk for both ends
and the link. A chunk must be servable the moment it is verified, survive a restart, and never be reported before it is durable.

Figures are from a 32-core virtual machine, on ext4 with no journal, while other work kept the load between 35 and 100. Where there is a range it is over
two or three runs; the rest ran once. Reads come from the page cache.

    go test ./internal/store -run xx -bench 'Read|Fill|Commit' -cpu 1
    go test ./internal/store -run xx -bench Crowded -benchtime 1x

## What a chunk costs

| µs a chunk | 262 B, singly | 262 B, runs of 8 | 256 KiB, singly | 256 KiB, runs of 8 |
|---|---|---|---|---|
| read and verify | 1.9 to 2.0 | 0.83 to 0.86 | 68 to 75 | 64 to 68 |
| the same with no open files kept (`maxHandles = 0`) | 16 | 2.6 | 83 | 73 |
| evict, `Begin` and `Put` | 3.0 to 3.4 | 1.4 to 1.6 | 122 to 226 | 286 to 704 |

At the lab's size, reading and writing take under 3% of the budget. At real size even the worst figure is 3 Gbit/s. That one surprised us: longer runs
are slower. On tmpfs both columns are about 250, so it comes from the disk, which the benchmark floods; we did not look further.

Keeping 128 files open, with their hashes, makes a small read eight times cheaper. A read that misses costs 24 µs.

The commit is what costs: 1.4 to 3.3 ms of waiting for a lone slice, and 0.7 to 2.1 ms each in batches of 16. With 500 stores on one disk, the whole life of a small slice took
2.1 ms of CPU, 1.7 of it in the kernel, against 0.7 ms on tmpfs (both include the benchmark's own set-up and cleaning). That is 26 µs a chunk, or three cores at the scenario's peak.

## A wrong guess: resting between commits

We expected thousands of processes syncing one file system to need gathering, so the first committer (40a834f) rested 250 ms between batches.
With 500 stores taking 1,500 slices a second:

| | CPU in all | filling a slice, p50 / p99 | whole until `Stored`, p50 / p99 |
|---|---|---|---|
| rest 250 ms | 16.1 s | 1.2 / 18 to 29 ms | 2 to 4 / 244 to 248 ms |
| no rest | 16.1 s | 1.2 / 12 ms | 1.3 / 8 ms |

A node finishes a few slices a second at most, so there was little to gather, and when a disk does fall behind, batches form by themselves. The rest is gone.
Removing it showed that `Sync` reported a failed commit only if it ran that commit itself; now it reports any since the last `Sync`.
A journalled file system, or a spinning disk, has not been measured.

## Decided by argument, not measured

- **The hashes follow the weights in the same file, and are written first.** An unfinished file then tells which of its own chunks arrived, so there is no bitmap to keep
  in step with it. A file of hashes beside it would double the files and the syncs.
- **Sizes are in the name.** Opening a donor's store is one listing. An index or a database would be one more thing that can be older than the files.
- **Unfinished files are recovered in `Open`, not in `Begin`.** `Begin` needs hashes from a peer, so a chatter killed just after using a slice could not have repeated that chat offline.
- **Whole comes before durable.** An engine needs the right bytes, not safe ones, so it never waits for a sync. Only reports do.
- **Only some errors condemn a slice**: a mismatch, a short or missing file, or an I/O error. Running out of descriptors must not empty a donor.

## How we know that it is safe

`TestPowerCutAtEveryStep` runs the store on a model disk that forgets what was not synced, and cuts the power before every operation. `TestKill9` kills a real writer.
We removed each of these in turn and saw a test fail: the file's sync, the folder's sync, the folder's sync in `Open`, the check on reading, the check of
recovered chunks, and pins. No real power cut has been tried, and the full disk in this package's tests is the model one.
