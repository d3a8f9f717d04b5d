# The service that root installs is less confined than the packaged one

**Open.**

**Found by** a review of the fix for [the unconfined service](9.6-service-runs-unconfined.md).

**How it shows.** It was read from the unit. The node and llama.cpp run as root, and can read every file on the machine, other users' homes included. They can also use other programs' sockets that only root may, such as Docker's.
So a model that breaks into llama.cpp could take the machine, where under the packaged unit it would get only the user `kestrel`.

**Cause.** The service shares its data folder with root's own commands, so it must be the same user. The program and imported models may also be in any user's home.

**What was tried.** The unit has the packaged one's other restrictions, and now cannot open a disk's device either, through which root could have written anywhere. A user of its own would need a data folder that root's commands share with that user, as the package has.

**Meanwhile,** run `kestrel service install` without `sudo`, or use the package's unit.

**Test.** `TestRootsServiceCannotReadOtherUsersFiles` shows it.
