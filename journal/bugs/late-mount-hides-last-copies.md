# A donor without its drive took copies into the bare mount point, and the drive then hid the last ones

**Fixed.**

**Found by** an outside test of the swarm's core.

**How it showed.** A donor started before its drive was mounted, took a new model, and was the witness for another donor's `leave`. Once the drive was mounted, all 92 slices had no source.

**Cause.** Only [`leave` looked for the drive](leave-without-its-drive.md).

**Fix.** A donor looks for it every second and before each fetch. While it is away the donor offers no room, takes no copy, and says why in its log. It is [no witness either](drive-lost-mid-fetch-ends-drive-check.md).
As for `leave`, it cannot tell if it has never run with its drive, or if the folder is bound from elsewhere on the same file system.

**Cost.** An owner who gives up the drive, or moves the slices off it, must delete `donor/slices-on-own-drive` before the donor fills again.

**Test.** `TestADonorTakesNoCopiesWhileItsDriveIsAway`.
