# With the data folder on a file system of its own, neither a donor nor `leave` missed an absent drive

**Fixed.**

**Found by** an outside test of the fixes to donors.

**How it showed.** The data folder was on a separate `/home`, and the slices were linked to `/mnt/drive`. With that away, the donor filled the mount point, and `leave` thanked the owner while the drive had nine last copies.

**Cause.** The drive counted as there if the slices were not on the data folder's file system.

**Fix.** The donor also notes where the drive is mounted. It is away if the slices still lead there and nothing is mounted. Inside a container, a folder that the host has bound always looks mounted.

**Cost.** The path is known only once the donor has run with its drive. A confined service may see a folder under `/home` as a mount point where other programs do not. If the slices are there, and the data folder is on another file system, `leave` should then ask for `donor/slices-on-own-drive` to be deleted.

**Test.** `TestADriveIsMissedEvenIfItsMountPointIsOnAThirdFileSystem`.
