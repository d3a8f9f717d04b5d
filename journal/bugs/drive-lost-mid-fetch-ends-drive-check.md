# A few slices in the bare mount point made a donor stop looking for its drive

**Fixed.**

**Found by** an outside test of the fixes to donors.

**How it showed.** The drive went while the donor was fetching, and five slices were finished in the mount point. After its next start it filled that, and the drive then hid 65 last copies.

**Cause.** [The first fix](late-mount-hides-last-copies.md) took any slice that it found without the drive to mean that the owner had moved them.

**Fix.** That exception is gone, and a donor is no witness while its drive is away.

**Cost.** An owner who has moved the slices to the main disk must delete `donor/slices-on-own-drive`, as the log says. The fetches that were under way still end in the mount point, and those files stay there.

**Test.** `TestADonorTakesNoCopiesWhileItsDriveIsAway`.
