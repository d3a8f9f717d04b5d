# Donors' deletions, after the second fixes

Each find was repeated at bef896d4. The cases below ran once each, at that commit or at f6bcb2f3.

## What held

- On btrfs, in two runs, a headroom 10 MB above the free space cost exactly 10 of 50 MB. Under a snapshot the donor deleted nothing more in 30 s, and `leave` succeeded.
- With no seed, `EIO` or `EINVAL` on every read of 74 last copies deleted none. They counted again 10 s and 6 s after the fault, and a pull worked.
- With five slices wrong on the web server, `leave` kept exactly those five of 110.
- With every tenth web request refused, `leave` finished in 6 s, and `--force` kept all 74 last copies of another model.
- After a `discard`, `--force` kept the last copies of a model that was withdrawn later.
- A lowered `disk` deleted nothing while the seed's file was away, and was met 2 s after its return.
- Two importers that left at once, with the seed just killed, were both refused.
- An importer's `leave` was refused with no seed, also if the donor was stopped or the file had just been touched. With a seed, it succeeded after a pause, and for a withdrawn model, whether the donor was running or killed.
- Two donors with one imported file counted as one copy, 12 s after each pause and each resumption.
- `--force` on a paused donor made no request of the web server.

## Seen once

- After `--force` during a slow download, the donor deleted 15 of 65 finished slices that all fitted the cap. The seed had them. The unfinished files stayed for 13 s, and ordinary shedding probably counted them.

## Not tried

- `ENOENT` on opening a slice. It was injected by path, and did not reach the donor.
- A fault aimed at a web witness's second question alone, and a caching proxy.
- btrfs with compression, quotas or full metadata.
- `askOrigins` asks only seeds in the address book, which may lack them in a large swarm.
