# On btrfs, a donor at its headroom deleted slices and fetched them again, over and over

**Fixed.**

**Found by** an outside test of disks and folders.

**How it showed.** Another program once took 20 MB of a mirror's headroom. The donor deleted 483 slices of 1 MB in 140 s, and fetched them all again.

**Cause.** The free space that btrfs reports follows deletions and writes up to 30 s late, and the donor believed each reading.

**Fix.** Near the headroom, the store syncs the file system before it believes a reading that its own changes may have outdated. See [the rule](../deleting-for-room.md).

**Cost.** A store that lives at its headroom on btrfs waits for about one such sync for each slice that it adds.

**Test.** `TestADiskThatShowsRoomLateLosesNoMoreThanIsNeeded`, and the script `donor-on-btrfs-deletes-and-refetches`.
