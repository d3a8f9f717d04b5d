# `leave` reported success while the drive with the donor's slices was not mounted

**Fixed.**

**Found by** an outside reading of the code.

**How it showed.** It handed nothing on, deleted the donor's manifests and key, and thanked the owner, who might then have wiped the swarm's last copies.

**Cause.** An absent drive leaves an empty folder, and only a link that led nowhere was noticed.

**Fix.** A donor notes it in `donor/slices-on-own-drive` if its slices are on another file system. Without `--force`, `leave` then refuses unless they still are. It cannot tell for a donor that has not run with its drive since the upgrade, or for a folder that is bound from elsewhere on the same file system.

**Cost.** An owner who has moved the slices back to the main disk must delete that file before `leave`, as the error says.

**Test.** `TestLeaveRefusesWhileTheDriveWithTheSlicesIsAbsent`.
